# What a checkpoint costs

The question for sixteen real machines: which step makes a checkpoint of `migrate` take a second there, and where do the seconds go at a job's start and end?

## Before

`migrate --frequencies 1024` on machines of four cores stood still for 2.0 to 2.5 s, for only 21 MB a machine.

| Step | Seconds | Why |
|---|---|---|
| Prepare | 0.6 to 0.8 | Its interleaved results are published, which otherwise happens only at the end |
| Save | 1.3 to 1.6 | Fresh memory, which a virtual machine must get from its host. Each worker's list of mappings was also read again for every library |

And it came after 5 s, since its cost was guessed from the pages that homes knew of, and nothing had been published.

The start and the end are no loss. `true` takes 0.4 s from the last machine's launch to the exit, and `survey --shots 64` took 0.44 s more than by its own clock. The 2.6 to 7.7 s of [1480](1480-imaging-on-real-machines.md) did not show.

## Changes

- Wardens allocate and touch the buffers while the workers still run. That took up to 3 s for a GB, which was in the pause.
- Pages are read straight into those, up to 256 MB for each pair of chores, where it was 4 MB.
- One mapping's name is checked by `map_files`, and the heap is trimmed only where memory is short.
- The guess counts what a node's image has besides master copies, twice. The first checkpoint is to be whole after 55 s, where it could begin after 300.

They were measured together, on one rental, old and new by turns. The image counted only once then.

| Pause, s | Before | After |
|---|---|---|
| `migrate`, 16 machines | 2.04, 2.03 | 0.76, 0.47 |
| of which Save | 1.29, 1.41 | 0.37, 0.21 |
| Its whole run | 13.8, 14.4 | 12.8, 12.8 |
| A team that rewrites 1.07 GB on each of three machines | 2.07 (for 0.77 GB), 2.83, 0.73 | 0.36, 0.28, 0.22 |

Of the last 0.22 s, Save is 0.14 and Prepare 0.045. The aim was 0.15 s for each GB, and is missed.

With the image counted twice, `migrate` ends before its first checkpoint: 10.1 s by its own clock, once, on another rental. A failure then costs it the whole run.

Copying on write would take Save out of the pause. But a stencil rewrites all its pages within a step, so it would wait for the same copy, and for a fault on each block besides. It was not built.
