# File locks are publications, made out of turn

[Entry 1170](1170-locks-that-the-kernel-keeps.md) let a file's lock guard a region, but passed nothing on whenever that was awkward. Three such cases were known, and tests of the others showed three more. Three ranks counted to 90:

| The lock was taken | Count on 0.3.1 | Now |
|---|---|---|
| beside another thread's atomics | 53 | 90 |
| beside its one long section; beside many short ones | 30; 42 | 90 |
| within the thread's own section | 45 | 90 |
| by a handler | 33 | 90 |
| by `syscall` | 32 | 90 |

A second thread under `restart` lost as many. The rule is now that of a semaphore: giving such a lock up is a publication of the whole rank's, and taking it shows all that is published.

| Considered | |
|---|---|
| Stop the job in those cases | SQLite and HDF5 take such locks too, and nothing tells their threads from those that guard a region |
| Wait for the rank's turn | Hangs if the section waits for the thread, as in a join, or if the first thread waits for a rank that needs the file |
| Pass on only the calling thread's stores | Comparing pages cannot tell two threads' stores apart |
| Make the call in between, as the stand-in for interrupts does | **Chosen.** The caller keeps the driver throughout, and a wait that is in the way is adjourned. Waits for held-back bytes can now be adjourned too |

Under `restart` a checkpoint stops the other threads wherever they are, so a pause and such a call exclude each other.

## What it costs

Entry 1170 would not cut the sections of a program that merely logs under a file lock. They are cut now, which shows only if the rank exits or calls `exec` within one: its lock stays locked, as on one machine.
Where workers are outlived their bytes are held back, which takes an exchange with every node at each such lock after new writes. Ranks that each keep a section open there, and count under a file lock meanwhile, wait for each other's unlocks
and are stopped as deadlocked. To go on would take a write that may yet be discarded.
