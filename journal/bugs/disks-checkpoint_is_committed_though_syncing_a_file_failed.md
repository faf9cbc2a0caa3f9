# A checkpoint was committed though a file could not be synced

- **Found by** an independent test of `--data` and `--resume`.
- **Showed as** a resumed job that ended with 0, and a file of which two thirds were zeroes.
- **Cause.** The error of `fsync` was dropped, and the checkpoint before, from which the bytes could be made again, was removed.
- **Fix.** A failed sync stops the job with the name of the file, before anything is committed. It is never tried again, since the second try would succeed.
- **Test.** `a_file_that_cannot_be_synced_stops_the_job_and_leaves_the_checkpoint_before` in `tests/tests/disk/checkpoints.rs`.
