# A signal that was given again was lost if the program took fewer steps

- **Found by** repeating the case of a signal and a death just after a handler is set.
- **Showed as** a handler that never ran, with status 0.
- **Cause.** The log had a block that had lasted only for a moment, so the program counted as behind. At the deadline only signals that may kill were sent again.
- **Fix.** Every one that waits is.
- **Test.** `one_that_was_handled_comes_again_though_the_program_takes_fewer_steps` in `tests/tests/command/replayed_signals.rs`.
