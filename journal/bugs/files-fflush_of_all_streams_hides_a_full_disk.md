# `fflush(NULL)` hid a full disk under another thread's stream

- **Found by** an independent test of files and output.
- **Showed as** 0 from it and from `fclose`, and no line.
- **Cause.** The other processes' results were dropped.
- **Fix.** The first error is its result.
- **Test.** `a_full_disk_fails_the_calls_that_it_fails_natively` in `tests/tests/threads/endings.rs`, story `full-all`.
