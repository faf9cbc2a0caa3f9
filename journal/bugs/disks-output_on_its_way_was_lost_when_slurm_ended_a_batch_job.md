# Output on its way was lost when Slurm ended a batch job

- **Found by** an independent test of `--data` under Slurm.
- **Showed as** a hole of megabytes in the output of a job that was resumed, and ended with 0.
- **Cause.** SIGTERM ended the wait for `srun`, and all then counted as shown. Nor was what `srun` itself held waited for.
- **Fix.** The wait lasts until a local `srun` has written all. What is unconfirmed 2 s after SIGTERM stays in the checkpoint ([1760](../1760-what-counts-as-shown.md)).
- **Test.** `tests/privileged/disks/2_output_that_is_on_its_way_when_slurm_ends_a_batch_job_is_lost_for_good`.
