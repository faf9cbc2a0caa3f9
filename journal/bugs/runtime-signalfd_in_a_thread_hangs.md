# A thread's `signalfd` never showed a signal for the program

- **Found by** an independent test of threads programs.
- **Showed as** a silent hang.
- **Cause.** The signal stayed pending in `main`'s process, and a `signalfd` shows only its own process's.
- **Fix.** A thread accepts the signals for which it has one open, and is offered them.
- **Test.** `a_threads_signalfd_shows_the_signals_that_are_sent_to_the_program` in `tests/tests/threads/one_process.rs`.
