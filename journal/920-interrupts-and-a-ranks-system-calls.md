# Interrupts and a rank's system calls

An atomic on a region interrupts the other ranks by a signal, so that they give up their stale pages before their next step. A signal also cuts a long `write` short, and ends sleeps and waits on sockets.

| Considered | |
|---|---|
| Carry the call on from the handler | The kernel has overwritten its number by then, and from glibc 2.41 on no instruction names it |
| Let a thread of the runtime's take every interrupt | libc would then say that the rank has threads, so each copy of a `shared_ptr` would use an atomic instruction, and trap |
| Block the signal in stand-ins for libc's functions | Streams make their system calls by themselves |
| Trap the calls, and block the signal during those that wait | **Chosen.** Threads programs and ranks that restart are trapped already |

Only the thread that takes the interrupts is trapped, and only in a rank whose code has an atomic instruction (`process/rank_calls.rs`, `trap/shelter.rs`).
Its other threads must not wait for the news until that one wakes. So with its first thread a rank also gets a *stand-in*, which gives up the stale pages for them. libc is made to forget that one, so the rank still ends with the last of its own.

libc cancels threads by the same signal, and its first `pthread_cancel` used to replace the runtime's handler. Now the runtime's stays in front, and passes a cancellation on.

## What it costs

Each system call of that thread takes a trap: a `write` to `/dev/null` took 4.5 µs of processor time for 1.1, on a loaded machine. A debugger sees a `SIGSYS` for each.

## What is left

- If the thread that first asked for a region has ended, the process's first thread takes the interrupts, and its calls are cut short as before. So are those of a rank with several threads before glibc 2.34, and of any rank before Linux 5.11, which is told so.
- The threads that do not take the signal run on while the pages are given up, as they did before.
