# What a stencil's step costs

Later notes overturn two of its conclusions: on [sending early](60-halos-ahead.md), and on [huge pages](62-sections-in-a-stencil.md).

All figures here come from a 32-core virtual machine that was fully loaded by other work. Wall times on it varied
by a factor of two, so the comparisons are of processor time, with both sides run together or in turn.
[Entry 140](140-the-figures-of-0.1.md) has the wall times.

## The problem

`bench stencil` with 128 MB a worker took 212 ms a step against 48 ms on native threads. The exclusive pages cost
nothing once they are open. All the rest is the halo: 512 pages a step for each worker, each of which is diffed,
sent to the node, to its home and to the backup, fetched by the neighbour's node, and shown to the neighbour.

## What helped

| Change | Evidence |
|---|---|
| AVX-512 for diffing, blending and packing, with the portable code kept beside it (9c8ff70, 3369657) | A float's high byte often stays the same, so masks are ragged and were handled a byte at a time. Decoding, packing and blending had 30% of all samples, the computation 17%. Afterwards a ragged page takes 0.7 µs to diff and 0.7 µs to decode, warm. |
| A write fault opens twice as many pages as are open below it, and a stale page is renewed in place (738e404) | 256 halo pages take about ten faults and not 256. Not timed by itself. |
| Publications in parts of 64 pages, not 256 | The nodes' time fell from 0.51 to 0.45 of the computation's. |
| Trimming masks in place | From 0.41 to 0.40, in another run. |

## What stands in the way

Now the worker spends 0.14 of the computation's time on top of it, and its node 0.40. The node's share lies on the
critical path: a barrier must not complete before the halo is on two machines, and the next step begins by reading
it. The profile is flat. Copying is the largest item, with a sixth of the node's time, and the hottest instructions
elsewhere wait for memory, since each step sweeps everything else out of the caches.

Publishing the first halo early, while the worker computes, could hide at most half of that, because the other halo
is the last thing written. It would also need a way to tell that the program has finished with a page. It was not built.

## Huge pages (ebb0fd7)

Pages that the runtime has filled one by one can be gathered with `MADV_COLLAPSE`, under `userfaultfd` too. Closing
128 MB then takes 7 to 14 µs instead of 2,100 to 4,200. `benchmarks/sweep.c` rewrites 128 MB each step; this is the
worker's processor time for a step, in three runs:

| | 4 KB pages | huge pages |
|---|---|---|
| no sections | 14.7, 16.2, 14.8 ms | 13.1, 12.7, 13.1 ms |
| 40 sections a step, collapsing at every opening | 25.6, 30.3, 30.3 ms | 39.1, 40.1, 34.0 ms |
| 40 sections a step, collapsing once | 34.1, 25.7, 22.9 ms | 25.1, 22.2, 21.9 ms |

The first guess was that asking again for a page that is huge already costs nothing, and a small trial agreed, at
1 µs. On a busy machine each call makes the other processors drain their page lists. So the runtime remembers which
huge pages it has made.

They do nothing for `bench stencil`. The edges of its planes are never written, so no 2 MB is wholly exclusive. Nor
would they: the native program was no faster with them (51 to 62 ms a step) than without (49 to 59 ms).
