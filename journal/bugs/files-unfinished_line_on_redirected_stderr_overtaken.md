# A thread's unfinished line on a redirected `stderr` was overtaken

- **Found by** an independent test of files and mappings.
- **Showed as** a log with the values before their labels.
- **Cause.** Only `main` knew not to hold it back beyond its call.
- **Fix.** No thread holds it back, once the stream is redirected.
- **Test.** `a_threads_unfinished_lines_keep_their_order_in_a_log_that_has_both_streams` in `tests/tests/threads/endings.rs`.
