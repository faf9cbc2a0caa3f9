# A thread that a checkpoint found within `setlocale` waits for ever for libc's lock after the restart

- **Found by** an independent test of `restart`.
- **Showed as** the title says. A program that calls `setlocale` around each `strtod` slept for good after a restart, in 10 of 15 jobs.
- **Cause.** `setlocale` holds a read-write lock of libc's own, which bears the writer's thread id. The copy has another id, so its unlock is taken for a reader's, and the lock stays shut. crates/preload/src/restart/owners.rs counts only locks that pass through the interposers, and `is_any_owner` in process/checkpoint/threads.rs looks only at the loader's data. The same gap was seen once with C11's `mtx_lock` of a recursive mutex in a rank, whose `mtx_unlock` failed after the restart.
- **Fix.** libc's data is searched for read-write locks that bear a thread's id, as the loader's was for mutexes. No pause is taken within the two functions that read an id before they store it.
- **Test.** `no_checkpoint_finds_a_thread_holding_the_locales_lock` in `tests/tests/revival.rs`.
