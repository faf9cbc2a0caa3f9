# In a batch script, SIGTERM to the command kills the job by SIGKILL, with no last checkpoint

- **Found by** a model that tested how jobs are launched.
- **Showed as** a broken promise: see the case for its trigger.
- **Cause.** `enter` in crates/launch/src/allocation.rs replaces the command by `srun`, which answers SIGTERM, SIGHUP and SIGQUIT by sending SIGKILL to its tasks.
- **Fix.** The command stays as the parent of `srun`, and passes signals on itself.
- **Cost.** With `--data`, SIGTERM reaches the program's children too.
- **Test.** `tests/privileged/launch/2_in_a_batch_script_sigterm_to_the_command_kills_the_job_without_a_checkpoint`.
