# A C11 mutex in a region kept no rank out

- **Found by** an independent test of ranks.
- **Showed as** lost updates, with no word.
- **Cause.** glibc's `mtx_lock` does not call `pthread_mutex_lock` by name.
- **Fix.** `mtx_*`, `cnd_*` and `call_once` are passed on to ours.
- **Test.** `threads_and_atomics::c11_mutexes_keep_ranks_out` in `tests/tests/ranks.rs`.
