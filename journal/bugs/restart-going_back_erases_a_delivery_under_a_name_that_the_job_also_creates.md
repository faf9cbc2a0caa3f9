# Going back erases a file that was delivered under a name that the job also creates

- **Found by** an independent test of `restart`.
- **Showed as** the title says. A job took its requests by `rename` and left an empty file. Going back erased the next delivery under that name.
- **Cause.** A name that the job also fills was never checked, since the log could not say which file the job had put there.
- **Fix.** A file that is not empty must be one whose time the job has left or has found at the checkpoint ([1700](../1700-whose-bytes.md)).
- **Test.** `tests/privileged/restart/2_going_back_erases_a_delivery_under_a_name_that_the_job_also_creates`.
