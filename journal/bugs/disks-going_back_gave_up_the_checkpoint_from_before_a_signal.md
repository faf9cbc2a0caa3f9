# Going back over a replaced file gave up the checkpoint from before a signal

- **Found by** an independent test of [the earlier checkpoint](../1961-the-checkpoint-from-before-a-signal.md).
- **Showed as** a job whose every `--resume` only failed again.
- **Cause.** Its log knew the files by their old inodes, so it was dropped once any had been made anew.
- **Fix.** The inodes in that log are exchanged, as the program's are.
- **Test.** `the_earlier_checkpoint_outlasts_a_restart_that_has_made_a_file_anew` in `tests/tests/command/answered_signals.rs`.
