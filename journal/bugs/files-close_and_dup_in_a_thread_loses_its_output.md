# A thread that redirects standard output by `close(1); dup(file)` stops the job

- **Found by** an independent test of files and standard streams.
- **Showed as** the title says. The textbook redirection, in a thread other than `main`, of a file that this thread has opened. The job stops with the reason, where a native run fills the file. In the control `main` does it. The script also tries `close(1); fopen`, which has been mended.
- **Cause.** Descriptor 1 is `main`'s, and the file is open in another process (`trap/forward.rs`).
- **Fix.** On `main`'s machine, `dup`, `dup2` and `dup3` hand the thread's file to `main`, which puts it at the standard number. On another machine the job still stops with the reason, since two machines cannot share one offset.
- **Test.** `a_thread_may_close_and_redirect_the_standard_streams` in `tests/tests/threads/endings.rs`.
