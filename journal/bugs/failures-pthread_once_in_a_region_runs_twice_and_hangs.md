# `pthread_once` in a region ran twice, or hung

- **Found by** an independent test of ranks.
- **Showed as** ranks that slept for ever.
- **Cause.** Ranks got libc's function.
- **Fix.** They take the same path as threads.
- **Test.** `threads_and_atomics::once_runs_once` in `tests/tests/ranks.rs`.
