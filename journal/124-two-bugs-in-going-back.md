# Two bugs in going back

The [second independent check](130-the-second-independent-check.md) found both, after 350 faults of our own had found neither.

## A machine that woke wrote once more

A worker asked its warden before each change to a file, and the warden answered only while it had a lease. We took the time between
that answer and the call for a few instructions. It is a wake-up of another process, and a worker that writes all the time spends
much of its life there. So 2 of 23 pauses froze a machine with an answer on its way, and it wrote after the file had been put back.

The answer now says *until when* the lease lasts, and the worker looks at the clock last of all. What is left is the time from that
look to the end of the call. No user process can close that, and [RESTART.md](../docs/reference/RESTART.md) says so.

Our tests missed it because their programs write a few times in each step, and so are almost never caught waiting for an answer.

## A thread died a second after the fifth restart

A restored thread has a new id, which must be stored in libc's record of the thread. libc does not say where that is, so the record
was searched for the first word that equalled the old id. But the record begins with pointers, and half of a pointer can be that
number: the upper half of an address near the top of memory is 0x7fff, which is 32767, and ids here go up to 32768. The new id was then stored into the pointer.

The place is now learned once, from libc itself: `pthread_getcpuclockid` is given a record whose words are numbered, and the clock
that it returns tells which word it read. `tests/programs/decoy.c` puts its id in a spare word of the record. It printed
`overwritten` before the change, and prints `intact` now.

This is the probable cause, and not a proven one: the failed run left no core, and its ids were not recorded. Our tests missed it because it needs one
thread in some thousands to be given just such an id.

## A third: a directory that a child had filled

The storm on Devito failed once, with status 70, and its logs went with the test's folder. A failed storm now prints them.
As root it passed 18 times, and 1,900 restarts from checkpoints all through the program found nothing. As an ordinary user it failed
3 times in 56. That user is root in the job's namespace, so Devito has another cache there than natively, and compiles its kernel again.

Devito makes the cache's directory, which the undo log records. The compiler fills it, which the log does not. A restart before the next
checkpoint then could not remove the directory, and stopped the job.

With `--rerun-children` such a directory now goes with its contents. To leave it would show the program a `mkdir` that fails, and perhaps
half a library. A child that may be run twice cannot have moved its only input there.
