# The last checkpoint forgot a child that nobody waits for, if SIGTERM had reached that first

- **Found by** a second attempt at the bugs of [860](../860-what-sigterm-has-caused.md), whose tests were run against the first.
- **Showed as** a job that said that it could be resumed, though a command's work was left undone.
- **Cause.** An orphan's ordinary failure counted only if the job could go back. With `SIGCHLD` ignored, a child counted only if it was still there when its parent got the signal.
- **Fix.** Every failure of an orphan counts, and the warden watches the children whose status the kernel drops.
- **Test.** `a_child_that_nobody_waits_for_is_not_forgotten_if_it_has_handled_the_signal_first` in `tests/tests/disk/checkpoints.rs`.
