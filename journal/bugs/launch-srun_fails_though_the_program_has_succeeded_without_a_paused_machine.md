# `srun` failed though the program had succeeded without a paused machine

- **Found by** an independent test of `continue` under Slurm.
- **Showed as** status 70 from `srun`, when a dropped machine woke after the job had ended with 0.
- **Cause.** A task that had left gave 0 only if another machine's node still listened.
- **Fix.** The first machine that is left writes a note in the home directory for each node that is dropped, or is silent at the program's end, as wardens do.
- **Test.** `slurm::srun_succeeds_though_a_machine_was_paused_until_the_job_had_ended`.
