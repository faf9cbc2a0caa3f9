# `sigpending` in a thread left out the signals that were pending for the program

- **Found by** reading, after an independent test of signals.
- **Showed as** a thread that never saw a signal which `sigwait` would have given it at once.
- **Cause.** Such a signal is pending in `main`'s process, and the call went to the kernel in the thread's own.
- **Fix.** The thread asks `main`'s process too, which costs a round trip.
- **Test.** `a_thread_is_told_of_the_signals_that_are_pending_for_the_program` in `tests/tests/threads/signals.rs`.
