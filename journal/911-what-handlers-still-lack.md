# What handlers still lack

Three things are left after [910](910-waits-that-are-adjourned.md). The first two were designed and not built.

**A handler's store can be torn with another thread's.** It is exempt from having its page alone. A handler can now wait for a page in any wait, so that is no longer the obstacle. Progress is: a handler that returns to a wait must
cede at once, which leaves no room for a rest, and one that interrupts its thread's fault can cede the page that this has just got. To take the page only outside a rest, and only if the thread has run since its last fault, would mend
slow timers and single signals. It would leave fast timers torn, and put the arbiter in the way of every handler. A flag that changes one byte cannot be torn.

**`mprotect` with a handler of `SIGSEGV` stops the job.** To honour it, the page logic must neither open nor copy ahead a protected page, the trap must give `EFAULT` for one, and every thread must follow a change before the call returns.

**A SIGTERM whose sender has vanished may be a script's or an outsider's.** Only its id is left. A sender that began after the descendants last reaped anything is now known to be an outsider. Beside a script that keeps running
commands nothing tells the two apart. To take it for an outsider's there would keep a watchdog script's signal from the program.
