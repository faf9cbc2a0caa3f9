# A job that had polled for a file without sleeping was stopped after going back

- **Found by** an independent test of the end of the past.
- **Showed as** status 70 after a minute of old answers. No release had it.
- **Cause.** With the limit of 64 looks gone, each of some 100,000 was owed.
- **Fix.** Over 1,024 looks in a second are a poll.
- **Test.** `tests/privileged/restart/2_job_that_has_polled_without_sleeping…`.
