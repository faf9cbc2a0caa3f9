# Under Slurm a job that finishes exits with 143, if SIGTERM has drained one of its machines

- **Found by** a model that tested how jobs are launched.
- **Showed as** a broken promise: see the case for its trigger.
- **Cause.** After `give_notice`, `take` in crates/launch/src/signals.rs calls `interrupt`, and the task dies of its signal. `srun` gives the worst status of its tasks, and `enter` in crates/launch/src/allocation.rs has made `srun` the command.
- **Fix.** The command exits as those tasks report that have seen the job's end.
- **Cost.** None. An `srun` of the user's own still gives the worst status of its tasks.
- **Test.** `tests/privileged/launch/2_under_slurm_a_job_that_finishes_exits_with_143_after_one_task_has_had_sigterm`.
