# No checkpoint was taken while a `tmpfile` was open

- **Found by** an independent test of `--data` and `--resume`.
- **Showed as** "stopped at checkpoint 0".
- **Cause.** A file without a name cannot be opened again.
- **Fix.** Up to 256 MB of one that `tmpfile`, `O_TMPFILE` or a Fortran scratch unit made are read into the worker's memory at each checkpoint. Any other removed file may be open in two workers, and still puts checkpoints off.
- **Test.** `a_temporary_file_is_saved_with_the_checkpoint` in `tests/tests/disk/checkpoints.rs`.
