# `fopen` with `"wx"` emptied an existing file, in a thread that had closed a standard descriptor

- **Found by** an independent test of an earlier fix.
- **Showed as** a lost file, and status 0.
- **Cause.** Such a file is opened by `open`, so that it gets the vacant number. The code that read the mode knew `+` and `e`, but not `x`.
- **Fix.** It adds `O_EXCL` for `x`, and reads no letter behind a comma.
- **Test.** `an_exclusive_fopen_fails_though_its_thread_has_closed_a_standard_descriptor` in `tests/tests/threads/one_process.rs`.
