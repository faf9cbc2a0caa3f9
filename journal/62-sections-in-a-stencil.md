# Sections between a stencil's planes

## The problem

With 1,000 sections a second in each worker, a step took four times as long as on native threads. Each acquire must
close the exclusive pages, and the next plane opens them again. Changing those protections took 20% as long as the
computation: the grid's edges are never written, so its exclusive pages came in runs of 62, and none were huge.

[An earlier note](22-halos-and-huge-pages.md) found that huge pages would not help this program. That was measured on a
saturated machine. On a quiet one, two native threads took 33.0 to 34.4 ms a step with them and 34.7 to 37.3 without, in six
runs of each.

## The options

- **Make the edges exclusive too.** Then a worker's death would lose pages that it never wrote, which the memory model
  does not allow.
- **Open less at each fault.** Every page must still be opened and closed once a step, so this could save about half.
- **Give the edges twins, and open each 2 MB in one piece** (7f6cb35). This was built. Changing protections fell from 20 to
  2 for each 100 of the computation. The price is that 1,000 more pages are compared at each barrier. A run whose edges
  stay unchanged for 16 barriers is closed whole, so a program that has stopped stepping stops paying.

What remains of the closing is done while the acquire is on its way. And a node whose workers all have cores now waits
1 ms for its next message before it sleeps (124088d): messages came a few hundred microseconds apart, so nearly each
found it asleep.

Median steps in ms, with one thing switched off at a time:

| | with sections, one run each | without, four runs each |
|---|---|---|
| all on | 75 | 62, 54, 54, 57 |
| no huge pages | 114 | 52, 54, 53, 61 |
| no early halo | 100 | 58, 67, 66, 56 |
| the node sleeps after 0.1 ms | 119 | 58, 59, 52, 52 |

Without sections, the comparing costs what the huge pages gain.

## What stands in the way

The sections run in the stepping thread and arrive at a fixed rate, so a longer step has more of them. While the nodes are
idle one takes about 0.2 ms, which stretches everything by a quarter. For some 10 ms of each step the nodes are busy with
the early halo, a section then waits behind a block at each of its hops, and the worker gets almost nothing done. With
35 ms of computing and 7 at the barrier, that makes about 65 ms, or 1.9 times native, on a machine with no slow core.
Spreading the halo over the step would not help: each section would wait less, and more of them would wait.
