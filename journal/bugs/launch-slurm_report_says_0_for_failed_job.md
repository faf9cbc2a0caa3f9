# Under Slurm, `--report` gives `exit_status` 0 for a job that failed, once the first machine is dropped

- **Found by** an independent test of the launcher.
- **Showed as** the title says. A Slurm step with `--on-failure continue --report FILE`. The first machine is dropped, here after a pause. Later the program fails with 5. The report was written when that machine left, with `exit_status` 0 and the reason "this machine has left the job", and nobody writes another. By the source, if the machine crashes instead there is no report at all, or an earlier job's stays.
- **Cause.** `Report::prepare` in crates/cli/src/launch/report.rs silences every task but machine 0's, and `Supervisor::bereaved` gives that task the status 0 for the sake of `srun`, which then goes into the report.
- **Fix.** Every task offers its report, and the one that knows of most nodes stays. A task that has left writes only into an empty file, and never 0.
- **Test.** `a_step_that_has_lost_its_first_machine_reports_the_programs_status` in `tests/tests/command/reports.rs`.
