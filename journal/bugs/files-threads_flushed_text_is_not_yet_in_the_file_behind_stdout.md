# After a thread's `fflush(stdout)` has succeeded, the file behind it still lacks an unfinished line

- **Found by** an independent test of files and standard streams.
- **Showed as** the title says. Default options, no fault. `main` redirects its output to a file. A thread prints text without a final newline, flushes, and copies the file. The copy is empty, with status 0. In the control `main` does the same.
- **Cause.** `Held::is_redirected` (`services/output/held.rs`) is set only in the process that redirects, so other threads go on holding an unfinished line back.
- **Fix.** The redirection is a setting that all threads follow. After it, each flush is sent whole, at the cost of a round trip.
- **Test.** `what_a_thread_has_flushed_is_in_the_file_behind_its_output` in `tests/tests/threads/endings.rs`.
