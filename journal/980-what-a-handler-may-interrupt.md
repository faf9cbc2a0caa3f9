# What a handler may interrupt

[910](910-waits-that-are-adjourned.md) made a handler ordinary code of its thread. Three things had not followed from that.

## An idle thread can run the program

Between OpenMP regions `main` is single: it elides its locks, and neither orders nor publishes its stores. That now ends, for the rest of the job, before a signal can reach another thread:

- when any thread signals another, or signals the program while it has that signal blocked;
- when a thread other than `main` sets a timer, or starts a child while `SIGCHLD` is handled;
- when `main` has a handled signal blocked as a region ends, as it begins a wait, or at a tick in the program's code.

Until then no pending signal is offered round. Such a program's serial parts are afterwards as slow as any thread's.

To end it for every program that has a handler lost, since Fortran's and Python's all have some. So did ending it at `sigprocmask`, since libc blocks everything for a moment to start a child.

## A handler may never return

So it must begin only where a jump loses nothing: in the program, in a system call, or above one call that another can finish. It could also begin on top of the handler of interrupts, and at the end of a showing or an RPC
while pauses were still forbidden. The first now blocks the program's signals, and the others hold handlers until they are wholly over.

A jump is noticed at the next trap, fault or tick that comes from another stack than the handlers'. An abandoned join is then ended, and so is a fault or any other call that waits for no other thread. Interposing `siglongjmp` lost, since there are other ways to jump.
A wait for a mutex, a condition variable or a barrier may not be left by a jump on one machine either. A thread that does so goes on as if its handler were still running, and is in no checkpoint.

## A handler can be slower than its timer

After three handlers in a row that each took nearly their timer's period or more, the timer skips whole periods for as long as they took, up to a second. Those ticks are lost, as are the ones that merge on one
machine. They are added to the overruns of a later signal, nearly exactly, though a rank's `timer_getoverrun` lacks them. To drop the signals instead would have ended sleeps with no handler to explain it. To block them needs a mask that is changed from another handler, through any number of frames.
