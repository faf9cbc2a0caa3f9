# A `restart` job that fails before its nodes run writes no `--report`, so the file still says `exit_status` 0 from the run before

- **Found by** an independent test of the launcher.
- **Showed as** the title says. The same command twice, with `--on-failure restart --data ck --report report.json`. The second is refused. By the code, a refused `--resume` does the same.
- **Cause.** `Report::deliver` in `crates/cli/src/launch/report.rs` returns without writing if it has no picture, and `Report::prepare` leaves an old file in place. `run` in `launch/mod.rs` also returns without a report when `startup::start` fails.
- **Fix.** The file is emptied before anything else, and every way of ending writes at least the status and the reason.
- **Test.** `a_job_that_is_refused_replaces_an_earlier_report` in `tests/tests/command/reports.rs`.
