# A start without `--resume` erased the checkpoint if a machine failed as the job formed

- **Found by** an independent test of `--data` and `--resume`.
- **Showed as** the earlier job's shares being gone.
- **Cause.** Only the first incarnation asked whether the folders were used.
- **Fix.** Every incarnation compares each folder's origin with its own before anything is written.
- **Test.** `a_used_folder_is_refused_though_a_machine_fails_as_the_job_forms` in `tests/tests/disk/checkpoints.rs`.
