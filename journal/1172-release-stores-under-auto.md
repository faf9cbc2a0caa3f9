# Why a release store can still overtake its data under `auto`

Two known bugs have one cause: a flag that is stored with release order, and loaded once, in a program with no loop that polls. Entries [810](810-one-writer-at-a-time.md), [922](922-release-stores-between-ranks.md) and
[951](951-ordered-stores-that-outlive-their-writers.md) mend it wherever stores are ordered. This one asks whether anything cheaper could mend it under `auto`.

## There is nothing to find

The case's `flag.c` was compiled twice by GCC 12 with `-O2`: as it is, and with a plain `volatile int` for its atomic flag. The two assembly files differ only in the name of their source.
So whatever mends the one is done to every program that has only locks and barriers.

## What would have to be done to all of them

Under `auto`, a worker stores outside sections straight into its node's image. A neighbour loads from the same memory, and another node's fetch is served from it. Neither the store nor that load faults.

| Option | Why not |
|---|---|
| Stop the job when a flag is seen early | No code of the runtime's runs at that moment, and the bytes look like any neighbour's |
| Have a fetch of one page publish its writers' other pages first | The reader may have stale pages mapped, so each fetch would also be an acquire. Each exchange of a stencil's borders would then be a publication. A reader on the writer's own node fetches nothing |
| Keep all stores in private copies, and show them while their readers stand still | It is right, and needs no page to take turns. But it is ordered stores without the arbiter: each written page is copied, and each barrier interrupts the readers. With the arbiter, 810 found `quake` four times slower. Racing stores would still be torn |
| The same with one writer to a page | That is `--consistency release`. Pages go back and forth between their writers, which `auto` exists to avoid |

The last two are what a user gives up by choosing `auto`. None of these was built for this entry.

## Sections

A flag that is stored within a section is now shown with its data, if the job has `release`: the unlock holds all workers. A program that only polls, under `auto`, does not get that.
Each of its unlocks would wait for every machine, and in 922 showing the sections of six ranks made them over ten times slower.
