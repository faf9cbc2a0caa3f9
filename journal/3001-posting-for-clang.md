# 3001. Posted updates for clang

GCC's updates are proved on its final RTL. For clang the wrapper has the unoptimised IR, where each value of an update has one use. So the proof follows a stored value back to the old one, and asks only that.

## How the code is changed

| Option | |
|---|---|
| A copy of the section's blocks, as for GCC | Needs every value renamed, since IR must number them in order |
| Always the atomic case of a reduction | An array would be a million atomics, each of which may have to be made at once |
| **Keep every instruction.** Add a call at the operation, and skip the load and the store where it is posted | Chosen. The arithmetic runs on a 1, and the optimiser removes it |

A section that loads shared memory must be able to begin again, so only there are blocks cut. `gradient` adds its image by a call, which GCC has inlined by then. Such calls are inlined by an extra run of clang.

A reduction within a region has a barrier of its own in libomp's interface, and clang puts the loop's after it. The wrapper makes the first one `nowait` where nothing lies between.

## Hops on 16 nodes, with the region

| | GCC | clang | Before the barrier was dropped |
|---|---|---|---|
| A reduction of one or of three numbers; an `atomic` or `critical` counter | 2 | 2 | |
| A reduction within a region | 4 | 4 or fewer | 6 |
| An array of 4 MB | 4 | 4 | |

`gradient --stack 1` on 4 nodes of 2 has 5 sections with either compiler, and had 13 before its image was posted.

## What went wrong

- With `-mavx` nothing was posted: 608 sections for 53. Masked stores were suspected first. The search for readers of MXCSR had matched the feature `+xsave`. It now follows the flags through the IR, so that code which only flushes denormals still posts.
- A bound of 8 trips for a posted image failed in 1 of 4 runs at a load of 100. The test counts sections instead.

Each word of an array is posted by its own call, where GCC's code posts a vector at once. `atomicrmw fmax` and `fmin` are not posted, since no operation of the log treats a NaN as they do.
