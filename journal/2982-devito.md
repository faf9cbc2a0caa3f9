# Devito's inversion

## The problem

`examples/devito/fwi.py` reads SEG-Y, shows tqdm's bar, takes steps of L-BFGS and writes HDF5. The aim was 1.5 times its native time on six nodes of four threads, with no option. **It is right, and misses that aim.**

## What was mended

| Fault | Cure | Tried or considered first |
|---|---|---|
| The adjoint's atomics were not posted: 4,900 waits for 250 steps | Atomics have one lock if the first thread is Python's | The compiler had proved them all along. tqdm's thread came before the team |
| The leader applied all updates under a lock, since the program had a thread | [It excludes the sleepers](2980-threads-that-sleep.md) | |
| Depth is the innermost axis, so receivers at the surface touch half of all pages, which went to the leader or round the team | A slice is applied by a member that has posted to it | Its pages' owner would be better, but no member knows that, and all must agree |
| Each such page took a system call to withhold, and a fault to open | The third in a block unmaps the block | Its gain was not measured by itself |
| Light loops are `schedule(static,1)`, which deals tiles round all nodes | The wrapper makes them `dynamic` in Devito's kernels, by a macro | For any program that needs a proof that no two iterations depend on each other. Devito has an option, but no variable for it |
| `CC` had to be set, and the cache of native kernels removed | Defaults in Python's environment | `DEVITO_TOPOLOGY` also renames kernels, but warns on a grid of two dimensions |

**A wrong answer** came of the macro at first. It also changed loops with a `reduction`, so a norm was rounded as in no native run. Such kernels are now left alone.

## Where the time goes

512 × 160 × 160 cells, 4,305 receivers and 400 steps, on 32 quiet cores with `--link 100us,1200M`, in the quick profile. One run each.

| Seconds | Native | Job |
|---|---|---|
| Modelling two shots, with a compilation | 9 | 33 |
| The first gradient of two shots, with another | 17 | 70 |
| A later gradient | 8 | not reached in 150 s |

| Part | ms a step | MB a step |
|---|---|---|
| A whole native step | 5 | |
| The forward stencil | 17 | 1.0 |
| The adjoint's stencil | 28 | 3.0 |
| Its injection, and applying that | 30 | 1.7 |

The link needs under 1 ms for those bytes. What follows was counted on a smaller grid, and the last is only a guess.

- `main` clears the wavefield with NumPy before each shot, and so becomes a second writer of every page. A shot then has 7,700 faults and compares 590,000 pages. If a kernel clears it, that is 2,500 and 270,000.
- Devito fills each new array in `main`, so all of it moves once: 1.2 million pages here. `DEVITO_FIRST_TOUCH=1` should spare that, at the price of a compilation for each array, and was not tried.
- A thread's block of receivers is not quite its slab. The pages between have two writers in every step, and a node merges such diffs at only 80 MB/s.

So the next steps are to have a page's owner apply its updates, and to drop a writer that has only filled a page once.
