# With `--host-index`, every machine writes `--report` to the same file, and it often ends with one machine's figures

- **Found by** an independent test of `--report`.
- **Showed as** the title says. `--report FILE` in a working directory that the machines share. No fault is needed.
- **Cause.** `Report::prepare` in `crates/cli/src/launch/report.rs` silences the other machines only under Slurm, and `deliver` writes in place. `--trace` has `FILE.I` for this.
- **Fix.** Commands that are apart offer their reports as Slurm's tasks do, and the one that knows of most nodes stays.
- **Test.** `commands_that_share_a_report_leave_the_one_that_covers_the_job` in `tests/tests/command/reports.rs`.
