# An initialiser within a section that dies

Under `continue`, a section moved 10 between two accounts. A `pthread_once` withdrew them, and the thread died before it had paid them in. The next holder found 90 of 100, with status 0.
[Entry 1351](1351-the-runtimes-locks-within-a-section.md) had left that open. Nothing tells such a write from an initialiser's own flag: both are stores that the section has not made before.

| Considered, and only the last built | |
|---|---|
| Make every initialiser part of its section | Its other callers wait for the unlock, so two threads that first use one local static under different mutexes can deadlock with no fault |
| The same, but save it when another caller comes | Exact. But the holder must be interrupted to make a release while it computes or sleeps, and a static's destructor would be registered twice after a death |
| Save it, and undo it after the death if nobody has used it | Some other machine must write the old bytes back before the lock is granted again. The same destructor |
| Mark the lock, as for a rank that exits in mid-section | Every acquire would read the lock's own page, and a reader after the join would still see half |
| Log it in the registry before the save, and stop the job if the worker ends before its unlock | **Chosen** |

1351 had rejected the last since locks are granted again before a death is judged. So the worker's node keeps its locks, and after a machine's death the coordinator looks before it settles the job.
It costs two questions to the registry for each such section, and nothing elsewhere.

A job that used to outlive a death in just that section, with a harmless initialiser, now stops with the reason. Three kinds of write do not count, which keeps that rare:
those to the thread's own stack, to the runtime's records, and of a plugin's constructors to its own globals. An initialiser within another initialiser is no section of the program's, and is not affected.

With `--data` a stop is not enough, since a job that resumed would find the half. To refuse that data for good would lose it. So there such an initialiser is part of its section, and a deadlock that follows is named.
The registry's flag took the place of a `bool` and has the same first two encodings, so format 13 stands.
