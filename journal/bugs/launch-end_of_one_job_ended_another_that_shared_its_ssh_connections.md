# With `ControlMaster`, the end of one job ended every other on those machines

- **Found by** an independent test of the command.
- **Showed as** "every machine is gone from the job" in a second job, when the first had ended well.
- **Cause.** The first job's ssh became the master of each connection, and was killed with that job.
- **Fix.** A job's ssh never becomes a master, and still uses one that is there. A jump host's connection does not get that option, so the head spares an ssh that has gone to the background.
  That part has no test, and a jump host's master without `ControlPersist` is still ended.
- **Test.** `the_end_of_a_job_leaves_another_alone_though_the_user_shares_connections` in `tests/tests/command/ssh.rs`.
