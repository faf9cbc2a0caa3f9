# Three cliffs: many locks, freed scratch and large blocks

## The problem

Three small programs were nearly free natively and took seconds here. The shared image cured none of them.
`benchmarks/cliffs.c` times the same patterns. These figures are from three nodes on one machine of 32 cores, at a load of 60 to 110,
with the seven programs running side by side: two runs before, and four after (two for the bytes).

| | Before | After |
|---|---|---|
| 2 MB written under 256 mutexes | stopped after 12 and 20 s | 0.15 to 0.32 s |
| 4,000 sections that each fill and free 256 KB | stopped after 12 and 20 s | 55 KB sent, in 1.8 and 2.4 s |
| `malloc` of 32 MB, one byte touched, `free`, then a section | 50 and 67 ms | 0.20 to 0.25 ms |
| the same, then a barrier | 65 and 74 ms | 7 to 12 µs |
| `calloc` of 200 MB | 14 and 27 ms | 12 to 25 µs |
| `mmap` of 200 MB | 14 and 54 ms | 18 to 53 µs |
| `MADV_DONTNEED` on 1 GB | 1.9 and 2.2 s | 69 to 125 µs |

## Many locks

A write is bound to every lock held, so each of 256 releases carried the 2 MB. The worker kept 256 copies of them, and the node merged each
release into what it owed every other lock, in case the worker died.

Now sections share their diffs (`types/shared.rs`). When the other sections would repeat more than 1 MB, the first release is followed by an
ordinary publication, which writes the bytes back into their pages, and the others then leave them out. That needs no new message and no new
recovery. The alternative, never built, was for a release to refer to another lock's bytes, which would have tied two homes together.

One guess was wrong. The node first forgot what it owed when the publication *began*; but a dead worker's publication is dropped, so it must
wait for the write-back. The simulator reaches this path only with `--limits shrunk`. Leaving the publication out is a planted bug.

## Scratch and large blocks

These are one problem. A used block is counted as written in full when it is dealt again, because nobody knows what others have of it. But a
block that was fresh, and has each time been freed before its thread synchronised, has had one writer, who knows which pages it may have
written: its *footprint*. Only those are counted as written, or cleared. And `free` takes back a section's stores to such a block, so that
scratch never enters the footprint at all.

Never dealing a large block twice would have been simpler, but a loop that fills and frees one would then leak all that it wrote.

The heap must ask for the footprint, and without it every page counts. So a worker that is made anew at a restart is slow and right.

## What is left

A block that is once in use across a synchronisation costs its size from then on. Curing that means asking the pages' homes what was ever
written, and they do not know of bytes that are still with a lock.

## Scratch came back

Keeping a copy after a store that changes nothing undid the second cure: `free` takes a section's stores back, so its copies
looked like those, stayed, and counted in the footprint. The scratch then sent 432 MB on four nodes of four. Now such copies go (`b3a6324`), and it sends 61 to 78 KB.
The test had too few rounds to notice.
