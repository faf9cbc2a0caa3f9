# A rank's atomic on private memory was a segmentation fault where signals were blocked

- **Found by** an independent test of the fixes to ranks.
- **Showed as** signal 11 in a timer's callback, in a thread that was older than the first region or had a mask from its attributes, and in a child that had reset its signals.
- **Cause.** Every atomic traps by `SIGSEGV`, which was kept open only by the stand-ins for `sigaction` and `pthread_sigmask`, and only in a process that had joined the job.
- **Fix.** Threads that block it are made to unblock it, when traps are set and when a timer with a thread is made. It is taken out of attributes, and a rank's child keeps the handler. See [790](../790-what-a-ranks-other-threads-can-see.md).
- **Test.** `private_atomics_work_where_signals_are_blocked` in `tests/tests/ranks.rs`.
