# `preload` once more

## The problem

The release needs `protocol` and `preload` under 46,400 lines, and `preload` was to lose 800 of its 19,756. It lost 430, so **the aim is missed by 370.**
[The last pass](421-one-of-each-in-preload.md) had taken the large duplicates. A search for four lines that stand twice found 17 pairs, nearly all of them lists of constants or parameters. So we read every file.

## What went

| There were | There is | Before | After |
|---|---|---|---|
| two dozen atomic flags, four of them set and put back by hand; four copies of "lock, work, unlock"; two forms of a wait's result; two allocators in libc's area; a trait for one question about a lock | `Flag`; `synchronisation::locked`; a `Result`; one list of shares; a `bool` | 19,483 | 19,346 |
| our own type for a relocation; two descriptors of a Fortran array; three functions that do nothing; a list of the loads made here; a thread's id's address beside its record; types that held two fields for one caller | libc's; `Array::of`; one; the load's maker; their sum; the fields | 19,346 | 19,180 |
| the bytes of each trapped instruction, decoded at every trap; a condition variable that only a join of `main` used; a copy of the first environment's address; two ways to change the mask for a while | the decoded instruction; the poll that a timed join uses; the word after the arguments; `Signals::during` | 19,180 | 19,109 |
| two ways to glance at a record, two to read the file mask, and two to mark a call of libc's | one of each | 19,109 | 19,078 |
| a constant initialiser for each part of a thread's state | its type's default | 19,346 | 19,326 |

The first four rows were counted while writes were not sent ahead, which is 268 lines. Only one change can be seen: a thread that joins `main` now looks every millisecond. None was timed.

## What failed

We removed [writes that are sent ahead](243-writes-sent-ahead.md) in `3922a4d7`, since no public program was known to gain a tenth by them. GNU `sort --parallel=4` of 300,000 lines, under `restart` with `--link 2ms`, took
32, 19 and 22 s with them, and 22 and 25 s without, on a machine with a load of 110. A third run without them crashed, as that program's race sometimes makes it: of 15 more runs of each, one of each crashed.

That was the wrong test. A thread must write to `main`'s file at over 0.6 of the link's rate, and cannot without them. `33a13048` put them back. With `--link 2ms,200M` under `stop`, 256 MB in `write`s of 64 KB then
went at 200, 201 and 201 MB/s, and before the removal at 198, 200 and 202.

## What was left

| Option | Lines | Why not |
|---|---|---|
| Each thread finds the atomics for itself | about 35 | It would decode every library at each `pthread_create`, which [doubled a loop of those](422-preloads-shortcuts-again.md) |
| No cheap reuse of a thread's own large blocks | about 85 | A loop that allocates a work array would tell every node for each 8 MB |
| A process whose thread has ended polls for its last file to be closed | 14 | A checkpoint would wait for that poll |
| A macro for `stop(format_args!(…))` | 20, less the macro | It changes 47 files, and only where lines break |
| One trait for the two headers on disk | 7 | Too little for a change to the code of the format |
| Fewer, longer lines of imports | not counted | Nothing would be simpler |
