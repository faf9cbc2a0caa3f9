# No last checkpoint was taken if a command had just exited with 1

- **Found by** an independent test of the fixes to `--data`. The fix for a child's death by SIGTERM had brought it in.
- **Showed as** "cannot be resumed", for a program that asks `test` or `grep -q` now and then.
- **Cause.** Any status but 0 near the signal was taken for a death by it.
- **Fix.** Only a death by SIGTERM or the status 143 counts, or any failure of a child that was there when the signal came.
- **Test.** `a_status_that_a_command_gave_just_before_sigterm_is_saved` in `tests/tests/disk/checkpoints.rs`.
