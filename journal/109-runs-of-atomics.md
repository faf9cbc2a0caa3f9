# Runs of atomic instructions

## The problem

Devito adds a source to the grid with eight `omp atomic` updates, and gcc merges a reduction with one. Each was a publication, a critical
section and a write-back. In a trace of 384³ cells on 4 nodes of one machine, those eight took 6 ms of a step whose computing took 8.
NAS CG has 850 reductions, and each thread's write-back took the page from all that were waiting their turn.

## The options

| | |
|---|---|
| Keep each word's lock, and hold several | Each still costs an acquire and an unlock, and two threads can deadlock. Not built |
| Run the instruction in the image if the node owns the page | The thread that injects a source is seldom where the source is. Not built |
| **One lock for all of an OpenMP program's atomics, kept while they come close together** | |

With one lock no write-back is needed between two instructions, since the next holder gets the bytes with the lock. A barrier that follows does
it once for all. Other programs keep a lock for each word: Rust's mutexes are atomics, and would all become one.

A thread that computes with the lock kept holds up the others, and its stores become saved writes. So the lock is kept only at places where the
next instruction or call has lately come within 100 µs, not counting faults. That figure is a judgement.

A fence takes no lock, and so could miss a store that is waiting in a run. The first cure was to end the runs at a program's first fence, and keep the
one lock. A scatter of 32,000 additions then took 42 s, against 5 before. Now the first fence also gives each word its own lock back.

## Figures

One run of each, in turn, on one machine of 32 cores at a load of 33 to 43. CG class A on 4 nodes of 4 took 4.25 s before, and 2.10 s after.
The eight additions now take about 1 ms, in one section. On 8 real machines they take 4 to 7 ms, which is an acquire, two fetches and an unlock.

The 19 to 92 s that CG had once taken were mostly the load of that day: unchanged, it took 1.8 s on 4 nodes of 1 at a load of 12.

## What that uncovered

**The leader's frames went home.** A section binds every store, the compiler's spills included, and a page with a saved write is never owned again.
So each of `main`'s barriers first waited 2 to 3 ms for its stack's home. No job outlives `main`'s node, so that node now keeps such bytes in its image,
if no other node has ever had the page. That changed nothing at first, since readers of the region's variables had read ahead into those frames. They now lie 16 pages
further down, and the publication takes 0.1 to 0.5 ms.

**A step never got its mesh.** A team whose first meshes were closed early had to pass more plain meetings in a row than a step has. That doubt now halves
whenever a mesh would have paid.

**Faults made chunks look long.** A `dynamic` loop whose pages were still on their way was dealt to its end, which scattered them. Waits for pages no longer
count as a chunk's time. After a set-up that had interleaved the array, the first six steps fell from 12.6 s to 1.9, in one run each on 4 nodes of 4.
