# `--resume` was refused if the job had written a file under two names

- **Found by** an independent test of `--resume`.
- **Showed as** a complaint about the length of a file that nobody had touched.
- **Cause.** The check of written files passed over those in the undo log only by name.
- **Fix.** It passes over their hard links too.
- **Test.** `a_job_is_resumed_that_has_written_a_file_under_two_names` in `tests/tests/command/answered_signals.rs`.
