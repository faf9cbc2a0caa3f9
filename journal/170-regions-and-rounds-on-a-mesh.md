# Regions and rounds on a mesh

## The problem

An OpenMP region was two barriers, in each of which every machine tells every other: 480 packets on 16 machines, and 8.3 ms at a round
trip of 2.3. A member that had used a lock also closed the mesh. Devito injects its source in every step, so each step went to the registry
twice, and had its mesh founded again.

## The options for a region

An end needs one hop to the leader, and a beginning one hop back.

| | |
|---|---|
| A barrier of its own for the two, whose mesh is a star | A thread that faults on the leader's `threadprivate` data must go to whichever barrier the leader comes to next, and cannot know which that is. Not built |
| A star for all of an OpenMP team's barriers | A barrier inside a region would take two hops, and fdelmodc has 17 of those to each region. Not built |
| **A member says that it will come straight back, and the mesh makes of that what it can** | |

The promise is only a hint. If any node cannot act on it, or the mesh is closed, the members pass one meeting and ask again. So the registry and seats know nothing of it.

## The options for a round

| | |
|---|---|
| Each member writes back its own locks | That misses what it has heard of through other locks. In a reduction, each write-back takes the page from all that wait their turn ([109](109-runs-of-atomics.md)). Not built |
| Each node has a round run before it signals | The same for a reduction, whose nodes arrive one by one. Not built |
| **The first node has one run when all have come, and releases the others** | The interlude needs that release anyway |

## Figures

The `quick` build under `stop`, on machines of four cores. Each figure is a median in milliseconds, of one run. The round trip and the bare datagrams
were timed just before it, by `benchmarks/barrier_floor.c`.

| | Round trip | Bare datagrams, to one machine and back | Region, before | Region | In round trips | With a reduction, before | With a reduction |
|---|---|---|---|---|---|---|---|
| 16 machines | 2.3 | 3.7 | 8.3 | 5.7 | 2.4 | 72 | 73 |
| | 1.8 | 3.4 | | 5.5 | 3.0 | | 76 |
| | 2.8 | 4.4 | | 7.3 | 2.6 | | 93 |
| 8 machines | 0.82 | 1.6 | 2.4 | 1.8 | 2.2 | 27 | 22 |

## A wrong guess

We had blamed the registry for the cost of a reduction, and it fell little or not at all. It grows with the machines: 26 to 29 ms on 4, and 73 to 93 on 16, at like round trips.
The compiler merges a reduction under a lock, or with a loop of compare-and-swap, so the threads take turns and the token visits one machine after another.
On 4 machines, a reduction of NAS CG is 3 ms of publishing, 3 to 4 in its section, and 7 to 8 at the barrier, most of which is the round's dozen hops.
Only a runtime that is told the operation could merge in a tree, and libgomp's interface never tells it.

## Gaps in a run of atomics

On real machines the source's eight additions often took 160 ms, where they should take 5. After a wait of 15 ms a thread needs more than 100 µs
to reach its next instruction. That ended the run, which made it wait again. A gap is now short if it is within an eighth of what ending a run last took,
up to 1 ms, and a place in the program is forgiven one long gap. No later job was traced, so the gain has not been measured alone.
