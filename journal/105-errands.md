# Errands in another thread's process

## The problem

Each thread is a process, so a file that one opened was unknown to the others. [Entry 76](76-whose-descriptor.md) made that
stop the job. But zstd, lbzip2 and most Fortran solvers open their files in `main` and use them elsewhere. Fortran did not
even stop: each process made a file of its own for the unit, and all but one thread's lines were lost. And threads wrote
to their own machine's output, so nothing kept the order of a program whose threads take turns to print.

## Options

Only the last was built. The others were ruled out on paper.

| | Why not |
|---|---|
| Open the file again in each thread | There would be several offsets. Pipes, sockets, deleted files and local disks cannot be reached |
| Pass descriptors over Unix sockets | It works on one machine only |
| A queue in shared memory, under a lock | The owner must make calls to read it, and a worker makes one at a time. It may be at a barrier, waiting for the caller |
| Send the call to the process that has the file | Chosen |

## What was built

**Mail** is a message between two workers, which nodes only carry. It needs no recovery. Links already lose and repeat
nothing between living nodes, and mail touches no state that an epoch fences, so it is marked timeless and that is all.
A node remembers each pair that has had mail, and tells one of them when the other's process or node is gone. Mail can
reach a node before the news that its receiver is to start there, and then waits.

An **errand** is a value and the address of a function. That is sound because every worker has the library at one
address. So there is no central list: each of system calls, streams, folders, units, signals and output defines its own.

Each caller gets its own **deputy** thread in the owner. A blocked `read` then holds up nobody, and `flockfile` and a
Fortran statement hold libc's and libgfortran's own locks, which are released if the caller dies. A deputy must never
fault on shared memory, since that call would wait behind whatever the program's thread is waiting for.

## What was not obvious

- **Pipes became synchronisation.** Once two threads can use one pipe, one can fill a buffer and write a byte to say so.
  That would have been a new wrong answer with status 0. So writing to a channel publishes, and reading one looks for news.
  The same holds for signals.
- **A handler must not start a second errand** while one is in progress. So handlers wait, the caller has its deputy
  interrupted, and the call is made again if they have `SA_RESTART`.
- **An owner's crash must not reach the program as `EBADF`,** or it would print its own error and take the blame. The caller
  first joins the owner, which never returns if that death ends the job.
- **`sigwait` is a forwarded call.** Signals for the whole program are pending in `main`'s process, and a deputy there waits
  for them. No table of waiters was needed.
- A thread that unblocks a signal asks `main` whether one is pending. At first the runtime's own unblocking of a deferred signal
  did so too, and a program with a fast timer sent 163,280 bytes of mail. It now sends 392.
- One old test sent a signal that another thread had not blocked, and expected to take it itself. It had passed only because
  signals did not travel. Natively it is a race.

## Costs

These are from a machine of 32 cores at a load of 45 to 48, with four nodes on it, in three runs. Workers run at a lower priority
than that load, so the figures mostly show waits for a core. Nothing was measured on a quiet machine, or on real ones.

| From a thread on another node, on `main`'s file | Natively | As a job |
|---|---|---|
| `pread` of 64 bytes | 0.6 µs | 610 to 800 µs |
| `pread` of 1 MB | 5,600 MB/s | 55 to 122 MB/s |
| `fprintf` of a short line | 0.06 µs | 0.30 to 0.51 µs |
| `fgets` | 0.02 µs | 1,000 to 2,100 µs |

Debian's programs on 100 MB of text gave the native bytes on four nodes. One run each, at loads of 31 to 53:

| | Natively | As a job |
|---|---|---|
| `sort --parallel=8` | 2.1 s | 94 s; two other runs were stopped at 80 s |
| `zstd -T8` | 0.3 s | 17.5 s |
| `zstd -d` | 0.2 s | 26 s |
| `lbzip2 -n8` | 1.2 s | 6.8 s |
| `lbzip2 -n8 -d` | 1.3 s | 34 s |

When `sort` was looked at, seven threads waited for mutexes while the eighth merged under one. The others were not profiled.
zstd earns the warning that a mutex met a condition variable after it had held writes back.
