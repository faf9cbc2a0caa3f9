# Lines written to another thread's `FILE` were lost at exit

- **Found by** an independent test of files and output.
- **Showed as** an empty file after `fflush(NULL)`, `fsync` and `exit`, while the writer computed on.
- **Cause.** A proxy held up to 1 MB back until its thread next synchronised.
- **Fix.** A write is in the real stream when its call returns. [Entry 720](../720-no-write-is-confirmed-early.md) has the cost.
- **Test.** `a_write_to_another_threads_stream_is_there_when_it_returns` in `tests/tests/threads/endings.rs`, story `running`.
