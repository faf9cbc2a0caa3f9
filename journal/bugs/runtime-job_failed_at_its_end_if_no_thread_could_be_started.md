# A job failed at its end if no thread could be started for 10 s

- **Found by** an independent test of shortages.
- **Showed as** status 70 after all the work.
- **Cause.** The end waited 10 s for each thread, and a thread waits a minute for `ulimit -u`.
- **Fix.** It waits 10 s longer than that, and than the failure timeout.
- **Test.** `tests/privileged/runtime/3_job_fails_at_its_end_if_ulimit_u_is_used_up_for_ten_seconds`.
