# `chaos check --complete` drops the rest of a record at a line that it cannot read, and says PASSED

- **Found by** an independent test of `chaos`.
- **Showed as** the title says. One worker's record has an empty line (by the code, any line that does not parse), and after it the sighting of a draft. Another worker finished.
- **Cause.** `parse` in `crates/workloads/src/chaos/record.rs` ends at the first bad line, and `check_folder` in `check/mod.rs` uses it for `Records::Complete` too.
- **Fix.** With `--complete`, a whole line that cannot be read is an error that names it.
- **Test.** `the_workload_and_the_checker_run_by_themselves` in `tests/tests/faults/chaos.rs`.
