# The same wave in other shapes

## The problem

Every figure for stencils came from `wave.c`, which has two buffers and one barrier. Solvers are written in many other ways, and we had only reasoned that those would do as well.
So [`shapes.c`](../benchmarks/shapes.c) makes the same computation in each. That should have come first: it found three cliffs at once.

All figures are milliseconds a step, of one run each, with 24 threads on 6 real machines and `--planes 3072 --own-fill 1 --steps 40`. Every digest was the same. One machine took 36 in the first rental
and 44 in the second. The builds before had link-time optimisation, and those after had none.

| Shape | Mode | First rental | Second, before | Second, after |
|---|---|---|---|---|
| plain | `stop` | 17 | 13 | 13 |
| three buffers; and with rotating pointers | | 19; 21 | | |
| six barriers in a step | | 34 | | |
| a sum under a mutex in each step | | 32 | 28 | 29 |
| a barrier made by hand | | **70** | 62 | 33, by entry 182 |
| the slabs' edges move at every fifth step | | **242** | 161 | 76 |
| one thread reads a row of every plane at every fourth | | 68 | 42 | 43 |
| threads are created and joined in each step | | 88 | 54 | 63 |
| plain; three buffers | `continue` | 23; 31 | | 18 |
| a sum under a mutex in each step | | **472** | | 45 |
| a barrier made by hand | | **528** | | not changed |
| six barriers in a step | | stopped at 25 s | | not changed |

## A lock before the barrier hid every rewrite

Under `continue` a page must be rewritten barrier after barrier before its node may keep it. Rewrites were counted where a barrier published them. But a worker that has
written much publishes before it takes a lock, so the barrier found nothing, and the whole wavefield went to two machines in every step: 15.5 GiB in all, where it is now 4.7.

Such a publication now counts for the barrier that follows. That one has yet to come, so the claim waits for a fourth rewrite. The memory model and the oracle are as they were.

The last two rows stay slow on purpose. With two buffers and six barriers a page is rewritten at every twelfth barrier, and a barrier made by hand is no barrier at all to the memory model.
Counting either would let a program's own checkpoint die with its node. `--on-failure restart` has no such cost.

## Pages that move now and then

A page that would change owner a third time went home, where it cost a recall, a second fetch and three publications before it could be claimed again. That rule is meant for
pages that two nodes write at once. These were tried as switches, on three posed machines 2 ms apart, with 384 planes:

| | Step | Times that a fault had to wait |
|---|---|---|
| as it was | 242 | 4,116 |
| a fault on a page that has expired fetches the expired run around it | 225 | 3,501 |
| a stream longer than a block is not taken for a row of a [box](114-boxes.md) | 251 | 3,929 |
| pages may move any number of times | 120 | 1,697 |
| all three | 101 | 1,102 |
| the first two, and pages may move again after four barriers of rest (`5e49400`, which the real machines ran) | 115; 107; 111 | |
| **the same without the second** | 121; 97 | |

We kept the limit for pages that get no rest, since nothing else stops two nodes from taking one from each other for ever. What remains is that each of a halo's eight planes
is found by its own faults, a few round trips each, whenever an edge moves.

## Threads that live for one step

Each is a new process, which faults all its pages in again. We tried nothing there. An OpenMP team keeps its threads, and so does not pay it.
