# With `--data`, a SIGTERM from the program's own child is sometimes taken for a scheduler's

- **Found by** an independent test of the fixes to `--data`.
- **Showed as** the title says. A child ran `kill $PPID` and exited, and the job stopped with 143 instead of calling the handler.
- **Cause.** `divert` in `crates/preload/src/restart/termination.rs` looks the sender's ancestors up in `/proc`. A sender that has been reaped has none, and counts as an outsider.
- **Fix.** A wait first finds the child without reaping it, and notes its id. A sender that was among the last 16 is the program's own. A child's child that is gone before the handler runs still counts as an outsider.
- **Test.** `a_sigterm_from_a_child_that_has_gone_reaches_the_programs_handler` in `tests/tests/disk/checkpoints.rs`.
