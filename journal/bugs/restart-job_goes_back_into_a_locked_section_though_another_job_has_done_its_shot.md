# A job goes back into the middle of a file lock's section, though another job has had the lock and done its shot

- **Found by** an independent test of `restart`.
- **Showed as** the title says. A checkpoint came between a job's look for a shot's mark and its making that, under a lock. After a failure a rival did the shot, and the job did it again, with status 0.
- **Cause.** The look's answer was in the job's memory and in no log, and only the locked file itself was compared.
- **Fix.** What a worker has found since it last asked for a lock is logged at each checkpoint at which it has one that guards other files. If another program has changed any of that, the job stops.
- **Test.** `tests/privileged/restart/1_job_goes_back_into_a_locked_section_though_another_job_has_done_its_shot`.
