# The step gets only one task's cores if the script has `--cpus-per-task`

- **Found by** a model that tested how jobs are launched.
- **Showed as** a broken promise: see the case for its trigger.
- **Cause.** `enter` in `crates/launch/src/allocation.rs` relies on `--whole`. `srun` reads `SLURM_CPUS_PER_TASK`, or in 22.05 and 23.02 `SRUN_CPUS_PER_TASK`, as `-c`, which implies `--exact`.
- **Fix.** Those variables are kept from `srun`, and given back to each task.
- **Cost.** None.
- **Test.** `tests/privileged/launch/2_step_gets_only_one_tasks_cores_if_the_script_has_cpus_per_task`.
