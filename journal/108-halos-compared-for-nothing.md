# Halos that were compared for nothing

## The problem

Devito gave the right answer on the shared image at once, but a step of 256 cells a side took 130 ms on four nodes, against
12 natively. Without its one source it took 28. All the times here are from a machine of 32 cores under a load of 30 to 60,
so trust the counts more.

A trace showed why. A publication compared every lent page that its worker was allowed to write: the halos of three buffers,
which took 3 to 5 ms. Yet a step rewrites one buffer, once. And a step has five barriers, for two regions and a loop, and 16
more publications, for the eight `omp atomic` additions that inject the source.

## What was tried

Four threads on four nodes, 106 steps with one source, one run each.

| | Pages compared | ms a step |
|---|---|---|
| As it was | 6,413,000 | 88 |
| **The worker names the blocks that it has had open since its last publication, and closes those that the node found costly** | 393,000 | 22 |

Without the source the count fell from 1,796,000 to 359,000, and the times were 28 and 30 ms. So that run was bound by
something else, probably the load.

Naming the blocks without closing them was tried first. It helped only between atomics, whose acquires close everything
anyway, and each barrier still took 3 to 5 ms. Closing keeps the worker's right to write, so opening a halo again is a
fault but no request. Only blocks with 16 exposed pages or more are closed, so that a stack or a mailbox costs no fault.

A block that is skipped still ages, at an eighth of the rate. Otherwise it would stay writable for ever, and could not be evicted.

## What was dropped

An atomic's acquire closes the thread's whole slab, and we guessed that this was why one node took 20 ms a step with the
source, and 12 without. The commit "Close only its word's page for an atomic instruction" spares the rest. At 384 cells a side it
cut the leader's time in the kernel from 2.7 and 3.8 ms a step to 1.0, beside 34 ms of computing. That is too little for an
exception to the rule that no page is open in a section, and one that the simulator does not exercise. The next commit removes it.

## What is left

Each injected point is still eight critical sections a step. An adjoint run injects at every receiver, and will be slow.
