# Under `restart`, a job that is ended by a signal writes no `--report`, so an earlier run's says 0

- **Found by** an independent test of the launcher.
- **Showed as** the title says. `--on-failure restart --report FILE`, and SIGTERM, as at a scheduler's time limit, with no terminal and no `--summary`. It is silent: the command exits with 143, and FILE is missing, or is still that of the last run, with `exit_status` 0.
- **Cause.** `Report::deliver` in crates/cli/src/launch/report.rs writes nothing without a picture. Under `restart` a signal, and "every machine is gone", give none, and pictures are passed on meanwhile only if `Setting::is_watched`, which `--report` does not set.
- **Fix.** The status and the reason are written even without a picture.
- **Test.** `a_job_that_restarts_reports_the_signal_that_ended_it` in `tests/tests/command/reports.rs`.
