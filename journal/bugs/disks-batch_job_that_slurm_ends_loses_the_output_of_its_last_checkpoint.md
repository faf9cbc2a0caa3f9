# A batch job that Slurm ends lost the output of its last checkpoint

- **Found by** an independent test under Slurm.
- **Showed as** lines that were in neither job's output, though `--resume` ended with 0.
- **Cause.** The signal ends the batch script, and Slurm then kills `srun`. Each task's pipe still takes bytes, and a good `write` counted as shown.
- **Fix.** Once SIGTERM has come, the output of a batch script's step stays in the manifest, and `--resume` shows it. So it comes later, and with the remark that it may have been shown. What was already within `srun` when that was killed is still lost.
- **Test.** `output_that_slurm_would_relay_after_sigterm_is_kept_for_the_next_job` in `tests/tests/disk/checkpoints.rs`.
