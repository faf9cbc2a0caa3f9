# What a child inherits

A thread's child used to have only the descriptors of that thread's process: an empty input, the job's output whatever `main` had put in its place, and none of `main`'s files.

Now the thread asks `main` before each `fork` or spawn (`process/inheritance.rs`). That takes the round trip which used to find out whether to warn.

- **On `main`'s machine** the files go through a socket, so there is one offset and one set of locks. The child takes them out itself, since a copy that its parent closed would drop record locks.
  A child of `system`, `popen` or `posix_spawn` does that in a stub, straight after libc's `clone`.
- **On another machine** it has *stand-ins*: empty files in memory. What it writes for the redirected output is carried to `main` when it is waited for, and whenever its thread synchronises.
  Any other use shows in the file's size or time of access, and stops the job then. A read of the input does so only if input was waiting, and gets a warning if some may yet come.
- **Pipes and sockets beyond the standard three have a stand-in everywhere.** Between `pipe`, `fork` and `close`, `main` has an end open for milliseconds where it natively has for microseconds.
  A thread's child that caught it would keep `main` waiting for the pipe's end.

**Rejected.** Starting every child in `main`'s process would run all commands on one machine. Copying the input to a child through a pipe would take it from the program, though most children never read it.

**Left.**

- The descriptors of threads other than `main` reach only their own children. Asking them all would cost a round trip for each, at every spawn, and widen the race above for every pair of threads.
- On another machine, a child that outlasts its thread loses what it then writes to the redirected output. The job warns of that.
- A child prints to the job's output through its own machine's launcher or warden. Where that is not `main`'s, its lines and the program's are not ordered, as before.
- A lock that a child takes on a stand-in excludes nobody.
