# `--resume` cut a rotated log to the old one's length

- **Found by** an independent test of [the earlier checkpoint](../1961-the-checkpoint-from-before-a-signal.md).
- **Showed as** a log that was cut in the middle of a line, with status 0.
- **Cause.** Only a file's present length was compared with its old one, and the new log had grown beyond that.
- **Fix.** No job goes back if it has at any time found a file without old bytes that the undo log lacks too. A file that a child may have rewritten is exempt.
- **Test.** `a_log_that_was_rotated_after_the_signal_is_not_cut` in `tests/tests/command/answered_signals.rs`.
