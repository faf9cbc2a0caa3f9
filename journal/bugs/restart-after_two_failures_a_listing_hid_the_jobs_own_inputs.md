# After two failures a listing hid the job's own inputs

- **Found by** an independent test of going back.
- **Showed as** a job that stacked one shot of five, with status 0.
- **Cause.** A worker was shown the present listing with a few names put right, but the log was given a whole old listing. At the next failure the rest of the difference passed for others' work.
- **Fix.** The log is given what the worker is shown. A removal also ends the past now.
- **Test.** `tests/privileged/restart/2_after_two_failures_a_listing…`.
