# After one machine's death, a batch script's next `lockclock run` never starts

- **Found by** a model that tested how jobs are launched.
- **Showed as** a hang: see the case for its trigger.
- **Cause.** `enter` in crates/launch/src/allocation.rs gives `srun` `--nodes` and `--ntasks` from `SLURM_JOB_NUM_NODES`, which is as the script began.
- **Fix.** The command asks Slurm which machines the allocation still has, and exits as the tasks report.
- **Cost.** Three calls of `scontrol` for each job, in place of two for each machine.
- **Test.** `tests/privileged/launch/2_after_a_machines_death_a_batch_scripts_next_job_never_starts`.
