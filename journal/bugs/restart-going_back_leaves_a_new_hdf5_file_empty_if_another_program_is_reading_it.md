# Going back leaves a new HDF5 file empty if another program is reading it

- **Found by** an independent test of files.
- **Showed as** a shot that counted as done and had no bytes, with status 0.
- **Cause.** Whoever had a guard open was taken for a waiter, and an HDF5 file is its own guard.
- **Fix.** That holds only for a file without bytes, or one for which the kernel lists a waiter.
- **Test.** `revival::shared_files::but_one_is_that_another_only_reads`.
