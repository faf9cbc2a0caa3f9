# Seeing every system call of a threads program

## The problem

The kernel cannot take our faults: given a pointer to an absent or closed page, a system call fails with `EFAULT`. For
ranks it is enough to stand in for `read`, `write` and their kin, since only regions are shared. In a threads program the
globals, the heap and the stack are shared, so the pointer may be to a local variable inside libc: the `struct stat` in
`fopen`, the `timespec` in `usleep`. No list of stand-ins reaches those.

## The options

- **More stand-ins.** Cannot cover libc's own frames. Not built.
- **A seccomp filter.** It is inherited across `exec` and cannot be removed, so it would break every program that `system`
  starts. Not built.
- **Syscall user dispatch** (Linux 5.11). Needs no privilege, is not inherited, and exempts one range of code: ours. Chosen.

Making the call inside the `SIGSYS` handler is the usual way, and goes wrong for `clone`, `vfork` and `sigreturn`. Keeping
the return address in a variable goes wrong when a signal's handler makes a call of its own. So the handler only looks, and
returns to one of 4,096 stubs in our own code, each tied for good to one call site.

It paid for more than it was meant to. The same place sees another thread's descriptor, a `fork`, a wait on a futex in
shared memory, and each `write` to the job's output, whichever library makes them.

The price is that threads mode needs Linux 5.11 and x86-64, even where `mprotect` would do for ranks.

## Wrong guesses

- *Touching the pages just before the call is enough.* An exclusive page can be recalled while the call sleeps.
  `tests/programs/threads/recalled.c` made `poll` return -1 on the first try. A stub then repeated a call once after `EFAULT`,
  which was [wrong too](74-system-calls-made-once.md).
- *The gap between 4 and 27 TB is free.* With `ulimit -s unlimited` Linux loads libraries at 21 TB. Found by reading
  `/proc/self/maps`, before any program was harmed.
- *The handle can be stored when `pthread_create` returns.* A new thread may compare `pthread_self()` with it at once, so
  it must be published with the creation. A handle now names the creator and the child's place among its children.
- *Reading ahead cannot leave shared memory.* Globals end in the middle of a block. `Memory::covers` came of that.

## The program runs in a second thread

`main` and each routine run in a real thread of their process, on a stack at an address that belongs to that worker alone.
libc then does the unwinding for `pthread_exit` and runs the destructors of thread-local data. A stack is shared only from
its thread's first `pthread_create`, so a worker that only computes pays nothing for it, while recursive programs that
pass arguments on their stacks work. The first thread sleeps, and flushes the worker's files when the job ends.
