# A signal from outside killed the job if a thread other than `main` had installed its handler

- **Found by** an independent test of threads programs.
- **Showed as** status 138 for SIGUSR1.
- **Cause.** `main` adopted a thread's handlers only when it next synchronised.
- **Fix.** A thread's `sigaction` returns only when `main`'s process has the new handler.
- **Test.** `a_handler_that_another_thread_has_installed_gets_them` in `tests/tests/command/ending_signals.rs`.
