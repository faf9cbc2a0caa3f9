# A command that has lost its connections removes the running job's tally, so that one machine's death ends the job

- **Found by** a model that tested how jobs are launched.
- **Showed as** a broken promise: see the case for its trigger.
- **Cause.** `run` in crates/warden/src/head.rs calls `stash::remove(&stashes)` on every way out, also where `dismiss` has just found that the job may run on. That also removes bins, and the old bytes of large files. The same way out says "every machine is gone from the job; its checkpoint is lost", which is false, and invites the user to start the job again beside the one that runs.
- **Fix.** A head leaves the stashes whenever the job may run on, and says only that its connections are lost.
- **Cost.** They stay behind if every machine has really died.
- **Test.** `tests/privileged/restart/2_command_that_loses_its_connections_removes_the_running_jobs_tally`.
