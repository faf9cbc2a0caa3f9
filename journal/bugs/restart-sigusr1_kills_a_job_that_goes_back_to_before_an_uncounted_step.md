# A handled SIGUSR1 killed a job that went back to before a step that was not counted

- **Found by** an independent test of signals and going back.
- **Showed as** status 138 after a machine had died.
- **Cause.** No step counts after a SIGHUP, so nothing showed that a handler was to come.
- **Fix.** That it was outlived is logged, and it then waits for a handler.
- **Test.** `one_that_the_program_has_outlived_never_kills_it` in `tests/tests/command/replayed_signals.rs`.
