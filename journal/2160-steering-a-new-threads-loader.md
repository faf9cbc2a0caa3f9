# 2160. Steering a new thread's loader

Each thread's process loads the program's libraries by name, and must find `main`'s files at `main`'s addresses. Three cases broke that: a library that was built again,
and a longer `ld.so.cache` for the two kinds of library that cannot be preloaded.

| Option | Why not, or why |
|---|---|
| Preload the old file by a descriptor's name | A library without a soname is loaded twice, `$ORIGIN` changes, and the cache is not helped |
| An audit library | It moves every mapping, so every job would need it. The loader then sets up thread-local data before it knows the libraries |
| Fork threads from a process that each node keeps | One more process for wardens to know, which would not have `main`'s pointer guard. A cache that differs between machines is not helped |
| **Alter the loader's system calls by `ptrace`** | The loader sees the same names and sizes as `main`'s did, so even its own allocations agree. It is needed only when something has changed |

Only the last was built, and the others were judged by reading. A node holds each library open, and compares it with its name before each start. `main`'s cache's length goes with each launch.
The tracer is a thread of its own: the starter sleeps until the `execve`, and would deadlock with a child that a signal had stopped before that.

**Cost.** A descriptor in each node, and two `stat` calls for each new thread, for each library. A traced thread is loaded before its node starts the next.

**Left.** The job still stops with the reason if `ptrace` is forbidden, or a debugger has the process; if a library is replaced in the milliseconds in which a thread is being loaded; and if NFS has dropped the old file.
