# One thread's `dlopen`, in every thread

## The problem

Devito writes a kernel in C, compiles it in `/tmp`, loads it with `dlopen`, and calls it. The kernel hands OpenMP the
address of one of its functions. Each thread is a process of its own, perhaps on another machine, where there is neither
that address nor that file. A library's globals were also each thread's own, with a warning.

## The options

Only the last was built. The others were ruled out on paper.

| | Why not |
|---|---|
| Name the function by file and offset in OpenMP's fork, and have each thread load that file | Only that one pointer is translated. One in a structure or a table of virtual functions is not, and the file must be on every machine. |
| Copy the relocated pages to the other threads, without their loaders | The loader is what knows of thread-local data and of unwinding, and it picks `memcpy` to suit the processor. We would have had to write all three. |
| Repeat every `dlopen` in every thread, at its next synchronisation | `import devito` loads 23 files, of 45 MB. Each thread would copy them all, to use none. Every lock would also have to look for news. |
| **Repeat a `dlopen` when a thread first faults on its addresses** | |

The trap already sees the loader's system calls, so the system's loader can do the work unchanged. Its `openat` is given a
`memfd` with the file's contents, and its first `mmap` is given the address.

## Constructors

They must run once, after the globals have become shared, or a `std::vector` would point into one process's heap. So the
loader is told that there are none: two words of the file's dynamic table are changed, and we make the calls. For `dlopen`
that is done when the loader closes the file. For linked libraries, `liblockclock.so` asks to be initialised first.

The system's libraries stay as they were. Their globals describe one process: its streams, its locale, its threads.

## What went wrong, or nearly

- `dlopen` searches the folders of whichever file called it, and a stand-in would be that file. So libc's function is
  made to return through a `ret` in the real caller.
- The loader remembers for good that a folder is missing, also from the start of the process. A thread that starts after
  the folder has gone never asks for the path that we know. It is given the file when it gets to the system's folders.
- Not every first use is a fault. A mutex is named by its address, and the kernel fails a call with a bad pointer. So
  locks, atomics and system calls look at the address first. `tests/programs/libraries/loaded.c` has a thread for each way.
- `keep_private` had only ever been called before any stack was shared, and ran on the caller's. An `import` in `main`,
  after a Python thread had started, ended the job.

## Python's locks

The interpreter locks a mutex or a semaphore around every file operation. A trial had kept "the interpreter's own locks"
local, which would have ruled out Python's threads. The rule that replaced it knows nothing of Python: while no other thread
can run, `main`'s locks are not taken, and those that it still holds are taken in earnest before another can.
That is so between OpenMP's regions too. Python's threads then worked with no further change.

| `import devito`, on four nodes of a machine under a load of 37 to 60 | Seconds |
|---|---|
| Natively | 0.7 to 1.3 |
| With that rule | 1.7 to 2.6 |
| After a Python thread has run, which ends the rule | not done in 60, after 17,656 sections |

## Left as it is

`dlclose` unloads nothing. `copyin` cannot reach a loaded library's thread-local data, which lies in the leader's own heap.
