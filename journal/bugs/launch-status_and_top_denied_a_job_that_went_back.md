# `status` and `top` denied a job that went back

- **Found by** an independent test of the operator's tools.
- **Showed as** "no job of yours is running", and "the job has ended".
- **Cause.** Between two incarnations a warden has no picture, and the asker took an empty answer for no job.
- **Fix.** `status` waits for the next picture, and `top` keeps its last. Showing the last picture to scripts was rejected, since its process ids are dead.
- **Test.** `status_does_not_deny_a_job_that_goes_back` in `tests/tests/restart.rs`.
