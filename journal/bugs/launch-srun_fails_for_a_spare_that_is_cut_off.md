# `srun` failed for a spare that was cut off

- **Found by** an independent test of Slurm's steps.
- **Showed as** status 70 from `srun`, though the program had ended with 0.
- **Cause.** A task that gave up gave 0 only if it found a note from a later incarnation than its own, and nobody leaves a spare one.
- **Fix.** A spare gives 0, since the members give the job's status.
- **Test.** `tests/privileged/launch/3_srun_fails_for_a_spare_that_is_cut_off`.
