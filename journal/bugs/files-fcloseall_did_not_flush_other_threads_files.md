# `fcloseall` in a thread did not flush other threads' files

- **Found by** an independent test of files.
- **Showed as** an empty file and status 0, after `fcloseall` and `_exit`.
- **Cause.** libc's function knows only the streams of its own process.
- **Fix.** It does `fflush(NULL)` first, which reaches all. `__fpurge` and `__fpending` still see only a proxy of another thread's stream, which LIMITS.md says. No attempt was made at those.
- **Test.** `fcloseall_flushes_the_streams_of_other_threads` in `tests/tests/threads/libcs_state.rs`.
