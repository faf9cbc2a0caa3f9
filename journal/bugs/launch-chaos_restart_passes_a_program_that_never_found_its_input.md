# `chaos restart` says PASSED of a program that cannot survive a restart, if its input file is named by a relative path

- **Found by** an independent test of `chaos`.
- **Showed as** the title says. `lockclock chaos restart ./solver model.txt`. Both runs are made in an empty folder, which neither the document nor `--help` says. So the program fails at once with status 1, natively and on the cluster. Faults that strike while the job starts or leaves are counted, mostly with no restart.
- **Cause.** `Storm::run` in `crates/workloads/src/chaos/storm.rs` discards the native run's standard error, accepts any status, and halves the gap until faults fit into the start.
- **Fix.** A program that fails with no fault is refused, and its errors are shown. `--status` names another status that is right.
- **Test.** `a_program_that_fails_with_no_fault_is_not_passed` in `tests/tests/faults/chaos.rs`.
