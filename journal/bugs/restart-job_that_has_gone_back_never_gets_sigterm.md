# A job that had gone back never got SIGTERM

- **Found by** an independent test of signals and going back.
- **Showed as** status 0 despite the signal.
- **Cause.** It waited for a passing block that the program did not make again.
- **Fix.** A block that has been lifted does not count, and the wait has a limit.
- **Test.** `sigterm_does_not_wait_for_ever_for_a_handler_that_never_comes_again` in `tests/tests/command/replayed_signals.rs`.
