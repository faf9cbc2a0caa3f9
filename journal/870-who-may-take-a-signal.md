# Who may take a signal that its thread has blocked

On one machine, any thread that has it unblocked. Here that is not always safe. A thread that waits on a condition variable, joins, or is in a `read` that the kernel makes again runs the handler, but
cannot fetch a page or show what it has stored. The thread that had only put the signal off then waits for a flag that never comes. This has been the cause of three regressions, each made by a wider guess at who is "really" waiting.

## The rule

A signal that is blocked where it is pending goes only to a thread that will run on after the handler:

- one that asks for it: `sigwait`, `sigsuspend`, a `signalfd`, or the mask of `ppoll` and its kin;
- one that is in a sleep which a handler ends, if stores are ordered, since its next system call then shows them.

Any thread will do only if the one that had it can no longer take it: it has ended, or it is `main` and waits for other threads. A thread's own signal goes to `main`'s process only if `main` is one of those two kinds,
or has blocked it too, or if it has no handler and so ends the program. The guess that a `main` which has long waited for input is away has been removed.

## What it costs

If a thread blocks its timer's or child's signal for good, and the only threads that have it unblocked compute, read, join or wait for a lock, no handler runs, as in 0.3.0. An attempt that passed every such signal
to `main` mended that, and hung programs that put a signal off for 200 ms. Nothing tells the two apart. The cure is for the node to serve a fault and a publication beside a wait, which was not built.

A signal that is on its way between two processes is in no checkpoint.
