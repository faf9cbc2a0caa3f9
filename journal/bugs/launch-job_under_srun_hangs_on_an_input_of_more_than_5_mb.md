# Under `srun`, a job with more than 5 MB of input hung

- **Found by** an independent test under Slurm.
- **Showed as** `wc -l` that never ended.
- **Cause.** `srun` sends its input to every task at the pace of the slowest, and only the first machine read it.
- **Fix.** The other tasks read theirs, and drop it.
- **Test.** `a_long_input_that_srun_sends_to_every_task_reaches_the_program` in `tests/tests/command/slurm.rs`.
