# Which workers wait, when arrivals are paced

At 0.6 of the floor, the 99th percentile of waits [was seconds](462-the-peak.md#paced), and we had guessed that slow machines were to blame. `bench --json` now gives each worker's own figures, and `wire_floor` can be paced in the same way as `records`.

All runs are of `quick` builds under `continue`, on 16 machines as 64 nodes with 2,048 workers, and every answer was right. They are single runs, in two rentals. The second had packets of 1,500 bytes, and slower machines.

## Whole machines fall behind

The four nodes of a machine mostly wait about equally, and with even shares the machines that wait longest are those that were slowest when unpaced. A machine's speed is against the median's.

| Rental | The four longest waits: a machine's speed, and its median worker's p99 in s | The median machine's, s |
|---|---|---|
| first | 0.64: 5.0; 0.82: 4.4; 0.75: 3.3; 0.83: 2.8 | 0.3 |
| second | 0.58: 8.3; 0.77: 6.4; 0.91: 5.1; 0.89: 4.5 | 2.7 |

**But it is not only that.** With so short a warm-up, `records` made 0.63 and 0.54 of the floor here. So 0.6 of the floor was all that the job could do, or more.

## Shares

| Considered | |
|---|---|
| One queue, from which a free worker takes the next arrival | Under a lock, it would be `hot` at 300,000 a second. A dealer outside the job would add packets of its own to each section |
| Arrivals that come to a worker only while it is free | It is the same as dealing them at random to the free, but a stall would leave no backlog to measure |
| Shares by each machine's unpaced rate, as a weighted load balancer has | **Chosen**, as `--shares`. The floor gets shares by its own rates |

`--unpaced-warmup` is a second option. A large job is slower [until each node has met each lock](461-packets-among-many-nodes.md#what-is-left), and would otherwise carry that backlog into its window, where the floor begins with none. It was not timed by itself.

| Waits for a lock, p50 and p99 in ms | First rental, 129,000 arrivals a second | Second, 103,000 |
|---|---|---|
| `records`, even shares | 86; 4,915 | 1,982; 7,406 |
| the floor, even shares | 3.8; 68 | 15; 1,037 |
| `records`, by speed; in the second rental with `--unpaced-warmup` too | 68; 3,129 | 408; 2,540 |
| the floor, by speed | 2.9; 40 | 15; 1,072 |

**So twice the floor's 99th percentile is missed either way.** Shares help less than we had expected, since speeds drift: with them, two of the three worst machines in the first rental had been faster than the median a minute before.
And the floor that we had compared with was not paced, so none of its sections ever queued behind another. Its 99th percentile was 12 and 13 ms here.

## The backlog after a loss of power

[With no second stall](630-a-death-without-a-round.md), it is about one second's arrivals, and goes at the rate that each machine has to spare.

| Arrivals a second, and their share of the unpaced rate | Shares | The backlog after 5 s, against its largest |
|---|---|---|
| 56,000, or 0.6; second rental | by speed, with `--unpaced-warmup` | 1% |
| 85,000, or 0.63; first rental, with a first form of that change | even | 83%. Some machines were seconds behind before the loss. Without the change it was 33%, a minute earlier |
| 129,000, or 0.96; the same | by speed | it never shrank |

## The section's path is no shorter

We counted whole processes under callgrind again, by function. The largest entries are `memcpy`, with 8% of the nodes' instructions, whose largest caller has under 1%, and the decoding of masks, with 3%. Nothing that we saw was worth more than
2%, or less code, so [0.81 of the old count](460-one-quiet-section.md) stands, and so does 1.3 to 1.5 times Redis. Neither was measured again.

A machine's tunnels take most of one core, so we tried again whether nodes should be free to leave theirs. With `--bind false`, `records` made 75,986 and 74,896 sections a second, against 82,035 and 85,277 in turn. They stay bound.

## Packets of 1,500 bytes

In the second rental, where one machine took 12.8 s for 4 shots of `survey`:

| | |
|---|---|
| spread `records` at Zipf 0.5, after 12 s of warming | 93,410 a second, and 4.38 bytes for each changed. The floor made 148,969 and 147,919 |
| `survey --threads 64 --shots 64` under `restart` | 17.0 s, with the native digest |
| the same under `continue` | 61.6 s, with the native digest. A first run was stopped at a limit of 40 s |
