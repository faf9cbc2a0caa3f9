# One machine's folder from before a restore overruled the newer one

- **Found by** an independent test of `--data` and backups.
- **Showed as** the loss of all that was saved since a restore, with status 0, after one disk had been filled from a later backup.
- **Cause.** The run with the highest number was taken for the last, but a restore makes two histories.
- **Fix.** Each run keeps a mark of the 32 before it. If a folder is of another history than the highest run's, the job goes on only if more machines have that run. The format is now 13.
- **Test.** `a_folder_from_before_a_restore_does_not_overrule_the_newer_ones` in `tests/tests/disk/refusals.rs`.
