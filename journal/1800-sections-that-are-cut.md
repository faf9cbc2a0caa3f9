# Sections that an atomic or an initialiser has cut

Under `continue`, a rank stored a pick, added 1 to the list's atomic length, and was killed before its unlock. The next holder found a length of 1 and no pick, with status 0.
A `pthread_once` that made half of a transfer did the same. [Entry 1351](1351-the-runtimes-locks-within-a-section.md) had left both open. Nothing tells such a write from a statistic or an initialiser's own flag.

| Considered, and only the last built | |
|---|---|
| Make the write part of its section, so that its users wait | Two threads that count under different mutexes, or first use one local static there, can deadlock with no fault. A holder that sets a flag and sleeps would hold up whoever polls for it |
| The same, but save it once another worker wants it | Exact. But the holder must make a release while it computes, sleeps or waits for a lock, and a rank has no timer. For the waiter to save it, ranks would need sifting |
| Save it, and undo it after the death | Others may have acted on it, and a load leaves no trace |
| Mark the lock, as for a rank that exits in mid-section | Every acquire would read the lock's own page, and a reader after the join or barrier would still see half |
| Log it in the registry before the save, and stop the job if the worker dies before its unlock | **Chosen** |

1351 had rejected the last since locks are granted again before a death is judged. So the worker's node keeps its locks, and after a machine's death the coordinator looks before it settles the job.
A rank that exits with 0 in such a section stops nothing: its lock stays locked, as on one machine.

A thread's initialiser is cut only when it must be. We first saved it at once, and a job that used to outlive a death after a harmless `pthread_once` stopped. Now it is part of its section until its thread
may be waiting for another: at a lock, a wait, an RPC, most system calls, a wait for held-back bytes, or 64 ms of computing. An atomic is not put off in that way, since each change would then cost a hand-over.

Three kinds of an initialiser's writes cut nothing: those to the thread's own stack, to the runtime's records, and of a plugin's constructors to its own globals. An initialiser is itself no section of the program's.
Nor does an atomic in one of the last 256 blocks that the section has allocated. Without that, the reference count of any C++ exception cut its section.

## What it costs

Two questions to the registry for each such section, and nothing elsewhere. A job that used to outlive a death between a harmless atomic and its unlock, as after the copy of a `shared_ptr`, now stops with the reason.
We considered sparing words that are also changed outside sections. But a list may be filled unlocked and guarded later, and a reference count that falls while its pointer is put back leaves that dangling.

The registry's flag took the place of a `bool`, and has the same first two encodings.

## With `--data`

A stop is not enough there, since a job that resumed would find the half. To refuse that data for good would lose it. So such an initialiser is part of its section, and a deadlock that follows is named.
Atomics within sections are too common for that, so theirs is still an open bug.
