# Under `srun --unbuffered`, output came twice after a failure

- **Found by** an independent test of `restart` under Slurm.
- **Showed as** every line since the checkpoint twice in a file, with status 0.
- **Cause.** Slurm gives each task a pseudo-terminal, which was taken for someone who watches.
- **Fix.** In a step, only a controlling terminal counts as one. Any other is treated as Slurm's pipe is.
- **Test.** `tests/privileged/launch/2_under_srun_unbuffered_output_comes_twice_after_a_failure`.
