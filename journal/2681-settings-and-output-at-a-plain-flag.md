# A plain flag hands over settings and unlocked output

## The problem

In a strict job any store may be a flag, and stores are shown from an interrupt. A setting that is only a variable, such as the precision of `std::cout`, was posted only at a call, under the board's lock. What `putc_unlocked` or an unsynchronised `std::cout` had buffered could not be sent from an interrupt either.

## Settings

| Option | Outcome |
|---|---|
| Take the board's lock while showing | Not built. To take a lock shows the stores, and so the flag, first |
| Write to the board without its lock | Not built. Two threads' posts would be merged by bytes |
| A slot for each thread in shared memory | Not built. Readers would scan them all, and posts would have no order |
| Deposit the change in `main`'s process, and set a mark that is shown with the stores | Chosen. One RPC for each showing that finds a change, and one for the first thread that follows |

Marks are bytes that are only ever set, so they need no lock. A thread sets all up to its own, since deposits may be shown out of order.

A variable may lie in a shared page, and a fault during a showing could force that to go ahead. So only pages that the thread has are read, and the look is made whenever it cedes pages, even with nothing to show.

The first try was wrong in 36 of 60 runs, always at the first turn: the flag was set while the new thread was starting, and no interrupt could tell it. A strict job's thread now follows once before it begins, and 60 of 60 were right.

A handler that polls the flag cannot follow, so another interrupt is served as it returns. A reader in a file that has an allocator still does not follow, and has a case.

## Output

Between calls a standard stream of a strict job has no room, so an inlined `putc_unlocked` calls `__overflow`, which counts as a call that prints. The buffers of an unsynchronised `std::cout` get a size of one. Both make such printing slower in a strict job. That was not measured.
