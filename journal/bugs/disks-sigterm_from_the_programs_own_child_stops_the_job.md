# With `--data`, a SIGTERM from the program's own child is sometimes taken for a scheduler's

- **Found by** an independent test of the fixes to `--data`.
- **Showed as** the title says. A child ran `kill $PPID` and exited, and the job stopped with 143 instead of calling the handler.
- **Cause.** `divert` in `crates/preload/src/restart/termination.rs` looks the sender's ancestors up in `/proc`. A sender that has been reaped has none, and counts as an outsider.
- **Fix.** A wait first finds the child without reaping it, and notes its id. A sender that is gone is the program's own if it was one of those, or if a descendant that runs or has just ended has itself reaped some process. That can be wrong, so no checkpoint is taken if the warden has had the signal too.
- **Test.** `a_sigterm_from_a_child_that_has_gone_reaches_the_programs_handler` in `tests/tests/disk/checkpoints.rs`.
