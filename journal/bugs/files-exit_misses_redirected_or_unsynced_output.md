# At exit, a running thread's output missed the file of `freopen`, and C++'s own buffers were dropped

- **Found by** an independent test of files and output.
- **Showed as** an empty file, or no output.
- **Cause.** Threads flushed once `main`'s process was gone, and only libc's buffers.
- **Fix.** [The one ending](../721-one-ending.md) flushes both while `main` is there.
- **Test.** `exit_flushes_the_threads_that_run_whatever_the_program_has_done_to_its_output_and_signals` in `tests/tests/threads/endings.rs`, story `redirected`.
