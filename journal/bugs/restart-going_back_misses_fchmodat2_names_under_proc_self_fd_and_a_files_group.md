# Going back missed `fchmodat2`, names under `/proc/self/fd`, and a file's group

- **Found by** an independent test of `--on-failure restart`.
- **Showed as** a mode, a file and a group that were not as at the checkpoint.
- **Cause.** The call was not known, the path was resolved among the warden's descriptors, and the log had no owner.
- **Fix.** The call is a change of mode, such a path is rewritten to the worker's first, and the log has user and group.
- **Test.** `changes_by_fchmodat2_and_through_proc_are_put_back` in `tests/tests/restart.rs`.
