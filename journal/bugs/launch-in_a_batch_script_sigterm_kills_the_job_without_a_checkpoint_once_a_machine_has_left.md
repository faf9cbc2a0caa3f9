# In a batch script, SIGTERM to the command kills the job with no last checkpoint, once any machine has left it

- **Found by** a model that tried to break a new fix.
- **Showed as** broken promise: see the case for its trigger.
- **Cause.** `scancel --signal` fails if one of the step's machines no longer has a task, though it has signalled the others. `pass_on` in crates/launch/src/allocation/parent.rs takes that for a failure, and sends SIGTERM to `srun`, which kills the step.
- **Fix.** An error of `scancel` counts only if no task reports the signal.
- **Test.** `tests/privileged/launch/1_in_a_batch_script_sigterm_kills_the_job_without_a_checkpoint_once_a_machine_has_left`.
