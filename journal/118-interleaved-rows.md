# Rows that are dealt round a team

## The problem

Devito gives its cheap loops `schedule(static, 1)`, which gcc compiles with no call to the runtime. With 32 threads and rows of 1.5 KB, each node
writes two or three pages in every twelve. On 8 real machines, clearing 384³ cells with `first_touch` was not done in 70 s. Each row cost a loan and a claim,
3 to 7 ms, and pages that were read ahead were taken from the nodes that wanted them. `main` then took 46 s to fill the array again, at a fault for each owner.

## The options

| | |
|---|---|
| Give each thread a block, by rewriting the loop or by lying about the team's size | OpenMP promises which thread runs which row, and the code does not show whether a program relies on it. Not built |
| Run such a region on one machine | The array would go there and back, and might not fit. Not built |
| Set Devito's option for it | It has no variable in the environment, and other programs do the same |
| Predict each row from the stride | Padding shifts the rows every dozen. Not built |
| **Notice the trail, claim nothing, and fetch whole blocks ahead as homed pages** | |

A trail is 24 short runs of stores in consecutive blocks. A stencil that works on 8 or 16 planes at once has fewer. Pages of zeroes cost nothing to fetch, and
only the touched ones get memory. Other pages cross the network once for each node, which is the price.

That leaves the array homed, and a stencil would compare and publish all of it. So a node that comes to write a whole block now claims it at once, at most twice.

## Figures

384³ cells on 8 real machines, one run each, from launch to exit with 36 steps.

| | Before | After |
|---|---|---|
| Cleared by `first_touch` | not in 70 s | 18.7 s |
| Filled by an operator that deals tiles of 8 by 8 rows | 23.6 s | 20.8 s |

Tiles leave no trail, since a plane is larger than a block. They cost 8 s there, and 6 s more to move back. `par-dynamic-work` still avoids both.

## What went wrong

The first version asked for all its pages as needed, since only those are recalled from their owners. A fetch fails whole if a needed page died with its
node, and the fault then asked again for ever. The simulator hung on it in several seeds.

## Two bugs that it uncovered

At 860³ cells an operator that fills the array died with "the runtime itself touched shared memory". A program of 35 lines does the same on one machine, in a second.

**One answer could pass the kernel's limit on mappings.** Each stale page in a mapped run splits that in three, a barrier can bring any number, and only faults looked
at the count. A worker now looks between blocks too, and sheds all its mappings if they are too many.

**Reporting that faulted.** Debian's Python is not position-independent, and takes the address of `free`. So the loader gives libc the executable's stub for it, which
jumps by way of a page of shared globals, and `strerror` calls `free`. The same would have happened in every `memcpy` of the runtime's, had a program taken that address:
our test of it crashed at once. The runtime and libc now have those stubs replaced by the functions themselves.

The job now ends, with the native traces. On 8 machines it took 69 s to set up and 24 s for its first steps, and sent 31 GiB. The operator deals out single
rows, of two arrays, so every node fetches all of both, and each came to use 7 to 9 GB.
