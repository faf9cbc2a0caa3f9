# `flockfile` did not guard memory

- **Found by** an independent test of files and output.
- **Showed as** 54 for 150 increments.
- **Cause.** A stream's lock passed no writes on, and that of `stdout` was each thread's own.
- **Fix.** `funlockfile` publishes, and `flockfile` takes the lock at once and looks for news. `stdout` and `stderr` have locks of the job's. Each pair costs about what a mutex does.
- **Test.** `the_lock_of_a_stream_guards_memory` in `tests/tests/threads/endings.rs`.
