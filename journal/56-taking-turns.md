# Waiting workers take turns on the spare cores

## The problem

`records --nodes 8 --workers 64` on 32 cores ran at 1.07 times Redis. The event loops were busy, and the porters
([07](07-waking.md)) took eight more cores to wake each worker twice a section. 64 workers cannot each spin on a core.

## Tried

Commit 9bfa4f9 has these as switches. Single runs of 2 s, in thousands of sections a second. Runs that met
[fresh huge pages](58-fresh-huge-pages.md) lost up to half, which was not yet understood, so only large differences count.

| | |
|---|---|
| workers sleep, and a porter wakes them | 94, 114; on a warm machine 177, 180 |
| the same, with node and porter each on a core that workers may not use | 141, 160 |
| workers wait by `sched_yield` for up to 1 ms, no porter | 201, 103, 197 |
| the same, nodes on cores of their own | 174, 186 |
| the same, with a porter | 181 |
| yielding for up to 5 ms | 38 |

Yielding won, and binding added nothing to it. It had lost before, on a contended host and with no way to back off. A
yield to a task that computes costs a time slice, so after one such a waiter sleeps for 16 times as long (`sys/src/spin.rs`).
Beside 16 busy loops one run gave 116, where sleeping gave 37. Workers yield only if there is a spare core for every
four: with 256 workers it gave 204 against 192, and `hot` with 500 fell from 16.9 to 12.7.

## What it broke

On smaller machines the rate then jumped between two levels, the lower at a third of the higher. In the slow phases two
nodes were on one core. With no core idle, a node that has slept is woken on the core of the node that woke it, and from
there on each spins while the other waits. So the node must not sleep either (29f8ccc has both ways):

| | sleeping workers | node sleeps after 100 µs | spins 1 ms | yields for 1 ms |
|---|---|---|---|---|
| 2 nodes, 8 workers, 4 cores | 37, 39 | 29, 29 | 59, 65 | 55, 61 |
| 2 nodes, 24 workers, 8 cores, Zipf 0.99 | 65, 84 | 34, 48 | 116, 96 | 114, 94 |
| 8 nodes, 64 workers, 32 cores | | 180, 196 | 202, 222 | 184, 210 |
| the same on `hot` | 25 | 20 | 32, 29 | 52, 58 |
| the same, uniform, beside 16 busy loops | 37 | | 94 | 116 |

Spinning is 5 to 10% better on the row that is compared with Redis. Yielding was kept, since it never holds up a worker
that has been put on the node's core, and has no bad row.

## A thread for the sends

`sendmmsg` is 27% of a loop's time, since on loopback it also delivers. A second thread that makes the call (0c2aceb, removed)
gave 181 and 216, against 192 and 182 in turn with it. That is within the noise, and it takes a core from the workers of every node.
