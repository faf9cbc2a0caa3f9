# On a full disk, every call on a shared `FILE` succeeded

- **Found by** an independent test of files and output.
- **Showed as** `fwrite`, `fflush`, `fsync` and `fclose` all giving success, and no data.
- **Cause.** The results of sending held-back bytes, and of the flush at a thread's end, were dropped.
- **Fix.** Each write gives the real stream's result. The error of the flush at a thread's end is given by the next `fflush`, seek or `fclose`.
- **Test.** `a_full_disk_fails_the_calls_that_it_fails_natively` in `tests/tests/threads/endings.rs`.
