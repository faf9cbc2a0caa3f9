# Lines written before a `pthread_kill` were lost when `main` closed the file

- **Found by** an independent test of files and output.
- **Showed as** an empty file, and 0 from `fclose`.
- **Cause.** A proxy held them back, and a signal was not among the things that sent them.
- **Fix.** A write is in the real stream when its call returns. [Entry 720](../720-no-write-is-confirmed-early.md) has the cost.
- **Test.** `a_write_to_another_threads_stream_is_there_when_it_returns` in `tests/tests/threads/endings.rs`, story `signalled`.
