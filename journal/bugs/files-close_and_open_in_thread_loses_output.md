# A thread that redirected a standard stream by `close` and `open` lost its output

- **Found by** an independent test of files and output.
- **Showed as** an empty file, or no input.
- **Cause.** The `close` was made in `main`'s process, and the `open` in the thread's.
- **Fix.** After a thread has closed one of the three, its `open`s and `fopen`s are made in `main`'s process until that number is taken. A `dup` in place of its output stops the job.
- **Test.** `a_stream_has_one_state` in `tests/tests/threads/endings.rs`, story `reopened`.
