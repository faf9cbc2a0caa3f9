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

## Inside a node: the turns come first

Bound to one core, a turn still took 400 µs at Zipf 0.7, on a machine that was 80% idle. (One rotation of some 7,500 waiters
took 3 s.) The core was the one place that was not idle. Each worker whose unlock returned went straight on to its next
sections, on the core that the remaining turns needed, while the rest of the cluster waited for the token.

So while both local workers and another node are waiting, releases are held back, and go as one when the visit ends
(4b18332). A tick sends them anyway, since an unlock must not wait for the end of a later section.

| Alternately on one machine: Zipf 0.99, 32 nodes, 1,024 workers | sections/s | p99 acquire, ms | p99 unlock, ms |
|---|---|---|---|
| unlocks return during the visit | 9,000; 23,100; 22,700 | 1,794; 502; 500 | 7.8; 1.7; 1.8 |
| after it | 71,000; 71,400; 70,500 | 157; 157; 161 | 4.8; 4.4; 4.4 |

With cores to spare it gains nothing: `hot` on 8 nodes gave 12,400 and 13,000 before, 12,200 and 12,800 after. There the median
unlock grew from 0.09 to 1.3 ms, beside a wait of 37, and the wire carried 0.2 bytes for each changed instead of 2.6.

## Between nodes: staying awake

Spinning was tried once more after binding, since a bound node's core is idle while it waits for a token. The node yielded in a
loop instead of sleeping. It was never committed. 16 machines, as 64 nodes:

| A node stays awake for | `hot`, 125 workers, sections/s | `records` paced at 60,000/s, acquire p50 / p99, ms |
|---|---|---|
| no time | 3,430; 4,370 | 1.8 / 9.5 |
| 0.3 ms | 3,700; 4,410 | 3.3 / 45 |
| 100 ms | 3,790; 4,010 | 22 / 239 |

So the hop is not in a node's waking. It is in the machines' tunnels, whose processes took 1.2 cores of the four at full load, beside 0.9
for the nodes, and which spinning only gets in the way of.

## What is left

At 300,000 sections a second and Zipf 0.5, the busiest lock must move 1,065 times a second and the fifth 476 times. A
hop between loaded machines takes 2 ms or more here, so those locks keep up only by gathering waiters, and their
sections are more than 1% of all. That is the measured limit behind the missed 99th percentile in
[Entry 140](140-the-figures-of-0.1.md). Moving the section to the lock would avoid it, but a section is the user's code.
