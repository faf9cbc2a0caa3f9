# `status` killed a job whose user could start no process

- **Found by** an independent test of the command.
- **Showed as** status 134 and "failed to spawn thread", when somebody asked for the job's status.
- **Cause.** Each answer was written by a new thread, from `thread::spawn`, which panics if it gets none.
- **Fix.** Without a thread the answer is written at once, as far as the socket takes it.
- **Test.** `tests/privileged/launch/2_status_kills_the_job_while_its_user_can_start_no_process`.
