# What a wake-up costs on one machine

## The problem

`records --nodes 8 --workers 64` ran at about a third of `wire_floor udp` on a 32-core virtual machine, with the nodes
busy and most cores idle. In a profile of two nodes on four cores, over a quarter of a node's time was in one place:
the interrupt that wakes another core, under `futex` and `sendmmsg`.

## Tried

Commit 6b71103 has these as switches. One run each, of 2 s, in thousands of sections a second. The host was contended, and the floor was 198.

| | `records` | Zipf 0.99 | `hot` |
|---|---|---|---|
| everyone sleeps | 60 | 43 | 3 |
| the node spins 50 µs, yielding | 76 | 52 | 5 |
| 200 µs | 74 | 49 | 6 |
| and every worker 30 µs | 53 | 40 | 5 |
| and every worker 300 µs | 45 | 28 | 5 |
| only the workers, 300 µs | 16 | 25 | 4 |
| the node, and the next three waiters | 62 | 43 | 7 |

So spinning pays only for whoever has a core to do it on. A node spins if its machine has two cores for each node, a
worker if there is a core for every worker or its turn is near, and both give up spinning while it fails
(`sys/src/spin.rs`). They do not yield: a task that has yielded is not asleep, so no wake-up lets it preempt.

**The porter** (f2293b5) takes the node's `futex` calls to a second thread, where a node has four cores. Three runs
each, in turn with the commit before:

| | before | with the porter |
|---|---|---|
| `records` | 84,200, 88,100, 86,500 | 106,800, 101,400, 97,700 |
| as a share of the floor, run just before | 0.35, 0.38, 0.39 | 0.47, 0.42, 0.40 |
| Zipf 0.99 | 65,900, 70,000, 68,600 | 77,700, 63,200, 60,100 |
| `hot` | 5,480, 5,490, 5,430 | 4,590, 4,600, 5,120 |

It gains 17% on the common case and loses about as much on `hot`, where a wake-up is on the critical path and now takes
one more hand-off. It was kept for the first.

**One core for each node and its workers**, which wins on small machines ([04](04-busy-locks.md)), gave 63,600 and
6,200 here, on 8 cores of the 32.

## What is left

`hot` on one machine takes 150 to 200 µs a section however its workers are woken, even on one core. With 120 workers on
a smaller machine it took 70. Each of 500 processes runs once in 100 ms, with cold caches and a cold TLB under nested
paging, and the profile is flat. A server that keeps one lock in one warm process does not pay that.

## Later

On another machine one wait in a hundred took a whole time slice. A worker that wakes may take the core of a spinning node or
porter, which then stands behind it. Workers now run as `SCHED_BATCH` wherever there is a porter (3d25339). Three short runs each
on that machine, idle: `records` 127,000, 134,000 and 164,000 before, and 184,000, 182,000 and 168,000 after; Zipf 0.99 122,000,
121,000 and 119,000 before, and 136,000, 141,000 and 137,000 after. `hot` stayed at 16,000 to 18,000, which is three times
what the first machine gives: so its cost there is more that machine's than the explanation above allows, and 64 workers are
no faster on it than 500.

Two more tries gave nothing, each in three runs against the commit before: thin link-time optimisation (median 89,700 against
100,200, on a contended host), and letting the next three waiters spin for a whole millisecond (`hot` 3,050 against 3,300).

Yielding was later made to pay after all ([56](56-taking-turns.md)), and the waits of a time slice had another cause too
([58](58-fresh-huge-pages.md)).
