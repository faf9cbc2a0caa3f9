# Under `srun`, a job was resumed into an output file that `>` had emptied

- **Found by** an independent test of the operator's tools.
- **Showed as** a file with only the later lines, and status 0.
- **Cause.** A task's output is a pipe to Slurm, so the file was never seen.
- **Fix.** The first machine looks at the output of `srun`, if that runs there, as a batch script's does. The file of an `srun` on another machine cannot be seen, which RESTART.md says.
- **Test.** `nor_into_one_that_takes_the_output_of_srun` in `tests/tests/disk/checkpoints.rs`.
