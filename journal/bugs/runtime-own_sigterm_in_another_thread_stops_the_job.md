# The program's own SIGTERM stopped a job with `--data`, if another thread took it

- **Found by** a second reading of [the passing on of signals](../831-signals-flags-and-futexes.md).
- **Showed as** a last checkpoint and status 143, where the handler had run before that change.
- **Cause.** The signal kept its sender, who was a stranger to the taker's node.
- **Fix.** The process in which it has been pending judges the sender. In such a job the taker's handler is not told who that was.
- **Test.** `the_programs_own_sigterm_reaches_another_thread_and_does_not_stop_the_job` in `tests/tests/threads/signals.rs`.
