# A `mkdir` or `unlink` that changed nothing let the next job's inputs in

- **Found by** an independent test of the end of the past.
- **Showed as** one shot too many, with status 0. No release had it.
- **Cause.** A stake was logged before its call, whatever came of that.
- **Fix.** It is logged after the call, with its outcome.
- **Test.** `tests/privileged/restart/2_mkdir_or_unlink_that_fails…`.
