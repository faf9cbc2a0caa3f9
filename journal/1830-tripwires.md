# 1830. Tripwires

[A sign](1741-signs.md) cost a pass over each copy. With no budget a `printf` beside 1 MB took 5 ms, and with one a sign overtook the stores to 256 MB. A sign owes every store that happened before it, also another thread's.
Only the chosen option was built.

| Option | Verdict |
|---|---|
| Each thread writes back its own stores whenever it publishes | Lost. A stencil on a mapped file would write all of it at each barrier |
| A shared log of stored pages, which travels with the stores | Lost. Under `auto` its entries are bound to different locks, and a strict job hands over where nothing can be logged |
| Write one's own stores to the file without the window's lock | Lost. A store of the old value is then never written, and catching up takes the bytes for another program's |
| A count for each block beside the node's image | Chosen. It asks whether what this worker *sees* has changed, so it needs no message and knows no consistency model |

What a worker sees changes in three ways, and each trips the block's count. Someone writes through the image. A worker loses the page, or has it only as a bypass. Or it, or a neighbour, has stored to an open page or a copy, which that tells at its next call.
A block that was armed is closed as it is tripped. One that nobody has looked at since stays open, so a program that gives no signs faults no more than before.

**A wrong first guess** was that this suffices under `--cache`. Looking at a copy that does not fit evicts it, so every sign fetched all of it, and 5,000 writes did not end in 20 s. There a sign now looks only at the blocks to which threads say that they have stored. It asks the others only if it has heard from any.

## Output of a strict job

Buffered output must be ordered before its thread's stores are shown, and a write-back must show them first. So each `printf` had been a sign. Now such text is parked in `main`'s process, within the showing.
Whoever flushes, or finds a buffer's worth there, writes the mappings back and then lets it out. To hold the turn at the output across the write-back instead could deadlock with a thread that prints while it has pages.

## Costs

Single runs of the `quick` profile on 3 posed machines, at a load of 35 to 60 on 32 cores. The first four rows are for a store and a `write`.

| | Before | Now |
|---|---|---|
| 64 KB, `main` alone | 56 µs | 66 µs |
| 64 KB, a thread | 840 µs | 640 µs |
| 64 MB, `main` alone | 410 µs, most signs left out | 77 µs |
| 64 MB, a thread | 490 µs, most signs left out | 1,050 µs |
| 200,000 stores and `printf`s of a strict job's thread | 16 minutes, extrapolated | 0.9 s |

**Left.** A machine that evicts for want of memory, with no `--cache`, fetches those blocks at each sign. Catching up still has the budget, since nothing tells which bytes another program has stored. A stream to a running child still [spares write-backs](1341-watching-a-mapped-file.md).
