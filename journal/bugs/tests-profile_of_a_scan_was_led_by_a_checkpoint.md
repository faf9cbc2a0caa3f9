# The test of a profile failed on a loaded machine

- **Found by** an independent test of the suite.
- **Showed as** a table whose first row was `checkpoints`, in `profile::main_reading_a_whole_array_in_each_step`.
- **Cause.** The test's own. Its job runs under `restart`, and if it was slow enough for a checkpoint, that cost more than the planted line.
- **Fix.** The job takes none. The checks are the same.
- **Test.** The same one.
