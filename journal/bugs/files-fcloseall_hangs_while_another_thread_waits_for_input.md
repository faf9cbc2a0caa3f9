# `fcloseall` never returned while another thread waited for input

- **Found by** an independent test of [an earlier fix](files-fcloseall_did_not_flush_other_threads_files.md), which had caused it.
- **Showed as** a hang.
- **Cause.** It began with `fflush(NULL)`, which waits for the lock of each stream of the caller's process.
- **Fix.** Those streams are left to libc's `fcloseall`. Other processes' are flushed as before, which waits for no lock.
- **Test.** `fcloseall_does_not_wait_for_a_thread_that_reads` in `tests/tests/threads/libcs_state.rs`.
