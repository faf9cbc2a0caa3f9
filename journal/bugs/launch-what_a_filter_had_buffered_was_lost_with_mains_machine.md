# What a task's filter had buffered was lost with `main`'s machine

- **Found by** an independent test of `restart` under Slurm.
- **Showed as** a line from before the checkpoint that never came, and status 0.
- **Cause.** Output counted as shown once the task's pipeline slept, though `grep` or `gzip` may keep it.
- **Fix.** The wardens know whether each program of the pipeline has written all that it has read. If not, the loss of its machine stops the job with the reason ([1760](../1760-what-counts-as-shown.md)).
- **Test.** `tests/privileged/launch/2_what_a_filter_has_buffered_under_slurm_is_lost_with_mains_machine`.
