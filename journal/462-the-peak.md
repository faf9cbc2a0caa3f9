# The peak, and a machine lost in it

All of this is under `--on-failure continue`, with every answer checked, unless it says otherwise. Every run passed its check.

## 64 machines as 256 nodes

Virtual machines of four cores, in one rental, with a release build of `40253444`. Spread `records`, 8,192 workers. The floor is `wire_floor udp` with as many.

| At Zipf 0.5, 10 s after 50 s of warming | Sections a second | The floor before and after | Share | Wire bytes for each changed | Acquire p50, p99, ms |
|---|---|---|---|---|---|
| now | 328,509 | 413,523; 414,526 | 0.79 | 4.38 | 5.0; 189 |
| `b93ffda` | 328,408 | 414,526; 437,018 | 0.77 | 4.39 | 6.5; 174 |
| now, again | 320,027 | 437,018; 406,309 | 0.76 | 4.39 | 6.4; 176 |

So 300,000 a second and 4.4 bytes are met, and 0.8 of the floor is missed narrowly. **But `b93ffda` does as well.** It made 0.61 of the floor and 4.7 bytes in another rental, and we take the difference to be the warming:
[a node's first section under each lock](461-packets-among-many-nodes.md#what-is-left) sends two more packets. [The shorter path](460-one-quiet-section.md) and the packets that were spared have only made up for mechanisms that were removed since.

Over the whole run, audit included, 641,000 and 1,111,000 packets were sent again, against 9,000 at `b93ffda`. None of note was in the measured window, so we suspect the audit's round. It now writes back 6.8 MB, where it wrote 0.4.

## Paced

Uniform keys. Waits count from the arrival, so they include the time behind the same worker's earlier sections. The floor's rows are of as many workers as made about that rate.

| Arrivals a second | Warming, s | Made | Acquire p50, ms | Its p99, ms | Unlock p99, ms | The floor's rate; its grants' p99, ms |
|---|---|---|---|---|---|---|
| 248,000, which is 0.6 of the floor | 45 | 248,762 | 5.4 | **23,724** | 28 | 235,201; 18 |
| 140,000 | 25 | 140,005 | 4.6 | **4,096** | 46 | 141,711; 14 |
| 70,000 | 15 | 70,153 | 3.4 | **63** | 39 | not run |

**The aim of twice the floor's 99th percentile is missed by far.** The floor lets each machine go at its own pace, and its slowest made 1,850 to 2,800 sections a second where the median made about 7,000. A paced job gives every machine
the same share: 3,875 at the first rate, and 2,190 at the second. One machine is 1.6% of the workers, so if it falls behind, its queue is the 99th percentile. That fits the runs, though we did not see which workers waited.
No runtime could have met the aim on those machines, unless the arrivals were dealt to whichever worker is free. The benchmark does not do that.

## A machine loses power

![The rate and the longest section, through the loss](figures/power-loss.png)

The loss comes at 8.6, 8.5 and 7.7 s. [The runs](figures/power-loss.jsonl) are of the survivors. Each time exactly the machine's 128 workers died, and the audit found every section that the others had saved.

| Arrivals a second | Largest backlog, in sections | After it | Longest section before; after, s |
|---|---|---|---|
| 248,000 | 485,000, after 4.5 s | 160,000 are left after 16 s: **missed** | 28; 39 |
| 140,000 | 133,000, after 2.4 s | a tenth is left after 5 s | 7; 10 |
| 70,000 | 27,000, after 2.1 s | none after 4 s, though the slowest workers take 7.5 s | 0.5; 2.8 |

The job stalls twice. The first is the failure timeout of 1 s, in which more and more workers come to a lock of the dead machine. The second is as long, and we take it to be **the round before the deaths are announced.**
That writes back all 20,000 locks, and every node that has ever had such a page gets a notice: up to five million. Each node then fetches those pages again, as at the job's start. The first run fetched 8.2 million pages, and the one without a loss 5.5.

What to try next is a round that writes back only the locks that the dead had used, or a node that gives up a page of which it has only had a glimpse.

On 8 machines as 32 nodes, at `5e0d449` without link-time optimisation and with 36,000 arrivals a second, the job stood still for 1.1 s, and its waits were as before 4.9 s after the loss.

## One machine

A virtual one of 8 cores, with 8 nodes, and a release build of `9f64d727`. Three turns; the host was disturbed in the third. Redis had 12 pairs of servers, or 4.

| Sections a second | Now | `b93ffda` | Redis |
|---|---|---|---|
| `records`, 64 workers | 95,562; 99,497; 89,443 | 93,171; 103,897; 82,594 | 58,215; 72,440; 57,845, or 63,397; 75,372; 58,314 |
| `hot` | 24,378; 24,192; 16,422 | 23,770; 22,458; 19,687 | |
| `hot --ring 1M` | 8,835; 9,594; 10,227 | 10,029; 11,603; 12,416 | |

So `records` is 1.3 to 1.5 times the better Redis, and **twice is missed**. [The roofline](460-one-quiet-section.md#the-roofline) says why. In ten minutes of `hot`, the largest node stayed at 28.9 MB, and the largest worker went from 8.1 to 8.2.

[The ring](202-which-lock-mechanisms-stay.md) has not been won back. With nodes 10 ms apart on a shared machine it makes 485 to 528 sections a second, where a build from before these changes makes 496 to 520. It waits for round trips inside its sections, which no shorter path removes.

## Packets of 1,500 bytes

16 machines, at `02f7ce5` without link-time optimisation, which is before the changes above. Single runs.

| | |
|---|---|
| `survey --threads 64 --shots 64` under `restart` | 11.3 s, with the native digest. One machine took 4.3 to 10.1 s for 4 shots, and the median 7.6 |
| the same under `continue` | 28.4 s, with the native digest |
| spread `records` at Zipf 0.5, as 64 nodes with 2,048 workers, after 4 s of warming | 100,595 and 111,512 a second, and 4.5 bytes for each changed. The floor made 152,805 |
| the same as 16 nodes | 121,902, and 3.7 bytes |
