# Saved sections on 64 machines

## The question

With [witnesses](1530-the-pattern-of-a-saved-section.md), do 64 machines hold 300,000 saved sections a second with short waits, and through a loss of power? Do they send as few packets as the simulator does?

## The runs

One rental of 64 virtual machines with four cores, whose traffic goes through tunnels. These are single runs of `quick` builds, of `6d2248cf` and then of `2dfdf1d8`. They were not alternated, and the machines' speed varies.
The two differ by more than the witnesses: homes now move too. Spread `records` at Zipf 0.5, with 8,192 workers, under `continue`. Every run passed its check.

| At the peak | Warming, s | Sections a second | Packets | Processor µs | Wire bytes for each changed | Acquire p50; p99, ms | Unlock p99, ms |
|---|---|---|---|---|---|---|---|
| 256 nodes | 35 | 278,688 | 4.05 | 606 | 5.1 | 8.0; 303 | 57 |
| before | 35 | 169,237 | 5.84 | 874 | 4.7 | 5.5; 365 | 169 |
| 64 nodes | 15 | 220,469 | 2.49 | 562 | 5.0 | 5.3; 373 | 33 |
| before | 15 | 154,878 | 4.54 | 789 | 4.3 | 6.1; 514 | 150 |
| `wire_floor udp`, 256 nodes | | 313,625 | 5 | | | 4.8; 82 | |

Packets and processor time are the whole machines', tunnels included. The packets are as the simulator said. This rental was slower than [earlier ones](680-the-release-on-real-machines.md#the-peak), whose floor was 364,000 to 462,000.
The earlier build made 0.54 of the floor, where version 0.3.0 made about 0.8 in a release build. So some of the gain may only win that back.

One node to a machine sends fewer packets and yet makes fewer sections. We take its one thread to be the limit. Its longest wait was 22 s, against 6 before.

| Offered 300,000 a second, evenly | Seconds | Made | Wait p50; p99, s |
|---|---|---|---|
| 256 nodes | 60 | 233,000 | 4.6; 31 |
| 64 nodes | 30 | 210,675 | 1.7; 18 |
| `wire_floor` | 8 | 268,979 | 0.17; 2.9 |

**The aims of a p99 under 50 ms and a peak of 600,000 are missed by far.** That of 6 bytes is met.

## A loss of power

`tests/independent/peak.c` ran on 256 nodes, at up to 205,000 sections a second. The check of its 4,409,481 recorded sections found no violation. 128 workers died, 4 of them holding a lock, and 37 unlocks were in doubt.
The loss came about 3 s before the clients' end, so the audit followed it closely.

With 140,000 arrivals a second, the job as a whole stood still for 0.2 s at the loss, and again a second later. **It also did so every 1 to 3 s with no fault.** We take those to be the epochs in which homes move.
Some workers fell ever further behind even at that rate, by 15 s at the end. So the backlog was not gone in 3 s, and the p99 was 5 s.

## A hot lock

| 500 workers on 256 nodes, 6 s after 2 | Sections a second | Longest wait, s | Packets |
|---|---|---|---|
| saved | 1,228 | 2.4 | 34 |
| before | 1,669 | 0.43 | 20 |
| `--run-ahead` | 1,527 | 2.5 | 13 |
| before | 2,646 | 0.36 | 4.4 |

**That is a regression**, and far from the aims of 6,000 and 20,000. `--run-ahead` has no witnesses. We suspect handshakes, which a node now makes only as tokens reach it, and which at this rate last the whole run. That was not tested.

## What to try next

- Find what the epochs without a fault gain. They cost about a tenth of the time.
- Run `hot` with every node greeted at the start.
- Give a machine's one node several threads, to have its 2.5 packets with all the cores.
