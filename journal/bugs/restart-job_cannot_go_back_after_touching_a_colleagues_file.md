# A job could not go back after touching a colleague's file

- **Found by** an independent test of `--on-failure restart`.
- **Showed as** "Permission denied", though the file was as it had been.
- **Cause.** Every recorded file was opened for writing.
- **Fix.** Only what differs is written.
- **Test.** `tests/privileged/restart/2_job_cannot_go_back_after_touching_a_colleagues_file`, which needs root.
