# `--resume` is refused to a job that has a lock file of its own and shares a log

- **Found by** a model that tried to break a new fix.
- **Showed as** broken promise: see the case for its trigger.
- **Cause.** A fix took any lock that the job had waited for as one with which programs take turns.
- **Fix.** Without a rival or a second request, such a lock guards only the files that its holder has open.
- **Test.** `tests/privileged/disks/2_resume_is_refused_to_a_job_that_has_its_own_lock_file_and_shares_a_log`.
