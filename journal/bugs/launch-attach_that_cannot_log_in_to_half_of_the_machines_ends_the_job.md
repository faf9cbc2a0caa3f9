# An `attach` that cannot log in to half of the machines ends the job, which was running well

- **Found by** a model that tested the operator's tools.
- **Showed as** lost data: see the case for its trigger.
- **Cause.** An heir took a failed login as at a job's start, and told the wardens that it had reached to quit.
- **Fix.** An heir shuns no machine until all have been heard or given up. If it fails, it only hangs up.
- **Cost.** None.
- **Test.** `tests/privileged/launch/3_attach_that_cannot_log_in_to_half_of_the_machines_ends_the_job`.
