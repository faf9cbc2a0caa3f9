# `srun` exited with 70 though the job had finished

- **Found by** an independent test of Slurm.
- **Showed as** a failed step, after one machine had been cut off for 30 s from a job that went on and ended with 0.
- **Cause.** A warden that had lost the majority could not tell whether the others went on.
- **Fix.** They leave it a note in the home directory, and it then exits with 0 ([entry 961](../961-what-was-left-of-restart.md)).
- **Test.** `tests/privileged/launch/2_srun_exits_with_70_though_the_restart_job_has_finished`.
