# SIGTERM saved nothing of a job that had a large scratch file open

- **Found by** an independent test of `--data` and `--resume`.
- **Showed as** a job that stopped at checkpoint 0, so that `--resume` began at the start.
- **Cause.** A file without a name is saved in its worker's memory, and one of over 256 MB put every checkpoint off.
- **Fix.** For the last checkpoint the warden allows what its machine has room for. To allow that always would take time and memory from jobs that run well without it.
  A file that is too large for memory is still not saved: that needs shares that go from disk to disk.
- **Test.** `the_last_checkpoint_has_a_temporary_file_that_is_too_large_for_the_others` in `tests/tests/disk/checkpoints.rs`.
