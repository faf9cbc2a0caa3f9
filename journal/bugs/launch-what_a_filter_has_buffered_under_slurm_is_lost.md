# What a task's filter had buffered was lost with its machine

- **Found by** an independent check of output under Slurm.
- **Showed as** lost data, with status 0.
- **Cause.** Output counted as shown once every program of the pipeline slept with empty pipes.
- **Fix.** That machine's loss stops the job with the reason, unless its filters had written all that they had read ([1374](../1374-pipelines-under-slurm.md)).
- **Test.** `tests/privileged/launch/2_what_a_filter_has_buffered_under_slurm_is_lost_with_mains_machine`.
