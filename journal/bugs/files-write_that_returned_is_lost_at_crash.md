# Writes that had returned were lost in a crash

- **Found by** an independent test of files and output.
- **Showed as** most of 200 records missing from a file opened with `O_DSYNC`.
- **Cause.** Writes to another thread's file were sent ahead, and waited for only at the next system call.
- **Fix.** None is sent ahead. [Entry 720](../720-no-write-is-confirmed-early.md) has the cost.
- **Test.** `every_ending_leaves_the_writes_and_the_flushed_output_that_had_returned` in `tests/tests/threads/endings.rs`, story `written`.
