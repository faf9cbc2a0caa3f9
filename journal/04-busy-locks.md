# Handing on a busy lock

## The problem

The first run on 64 four-core machines (256 nodes) gave 174,000 sections a second at Zipf 0.5, 103,000 at Zipf 0.7, and
645 on `hot`. The median wait at Zipf 0.7 was 3 ms and the 99th percentile 1.1 s. So the job was not slow: nearly all
its workers were queueing for a few locks. One lock moves no faster than its hand-offs, between nodes and inside them.

The figures below are single runs of 3 to 8 s. They come from three rentals of the same 64 machines, whose hosts
differed so much that only figures of one rental can be compared. `records` is packed, Zipf 0.7, 8,192 workers.

## Between nodes: who goes next

The home used to link each asker to the last at once. Now it links only five machines ahead of the token and keeps the
rest in a pool, from which it takes a whole machine's nodes together (f88da81). The rival is in 85a6270, as `AHEAD=1000`.

| Second rental | `hot` | `records` |
|---|---|---|
| first come, first served | 1,192 | 129,800 |
| by machine | 1,552 | 117,700 |

It helps when a node has few waiters. With 25 waiters on each, hops hardly matter, and the second column is within
that rental's drift: the same build gave 117,700 and, ten minutes later, 100,200.

## Inside a node: how many turns

| Turns in a visit (second rental) | sections/s | longest wait, s |
|---|---|---|
| 1 | 64,800 | 9.4 |
| 4 | 92,800 | 6.5 |
| 32 | 117,700 and 100,200 | 4.7 and 5.6 |

The expected trade of throughput against the longest wait was not there: fewer turns lengthen the whole rotation, so
everybody waits longer. A worker cannot ask again until its release is saved, so a visit seldom serves anyone twice.
It stays at 32. While a token stays, releases made behind one that is on its way are saved as one (e13eea1).

## Inside a node: the wake-ups

That left half a millisecond for each turn, on machines that were half idle. A turn is two wake-ups, and the scheduler
sends each to an idle core, which in a virtual machine has to be woken by its host.

| | `hot` | `records` |
|---|---|---|
| second rental: sleeping | 1,552 | 117,700 and 100,200 |
| the next two workers spin (85a6270, `DECK`) | 1,555 | 94,900 |
| their node spins too (9fa0c24, removed) | 1,380 | 73,400 |
| third rental: sleeping | 3,045 | 134,300 |
| each node and its workers bound to one core | 3,808 | 238,000 |
| the same, workers as `SCHED_BATCH` | 3,881 | |
| the same, and the node naps 0.7 ms between turns to batch | | 247,200 |

Spinning was the wrong guess: on four cores it takes the core that the next wake-up needs. Binding avoids the wake-up
instead, since the worker runs on the core that its node has just left. It is the default where there is one core for
each node and more ranks than nodes (`--bind`). The last two rows are within the noise, and were never committed.

With four cores to each node binding lost 10% on `records` (77,600 against 86,300, medians of three), so there it is off.

## What is left

At 300,000 sections a second and Zipf 0.5, the busiest lock must move 1,065 times a second and the fifth 476 times. A
hop between loaded machines takes 2 ms or more here, so those locks keep up only by gathering waiters, and their
sections are more than 1% of all. That is the measured limit behind the missed 99th percentile in
[PERFORMANCE.md](../docs/PERFORMANCE.md). Moving the section to the lock would avoid it, but a section is the user's code.
