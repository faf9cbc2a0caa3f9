# Threads that use `__gnu_cxx::__mt_alloc` are dealt the same blocks

- **Found by** an independent test of ordinary programs.
- **Showed as** SIGSEGV, or lists that were mixed up.
- **Cause.** The pool is shared, but libstdc++ numbers its users in each process by itself, so all took one free list, which has no lock.
- **Fix.** A thread's number in the job is its number there. Those are not used again, so a job stops with the reason when its 4,096th thread uses the pool.
- **Test.** `each_thread_has_its_own_list_in_gnus_allocator_for_threads` in `tests/tests/threads/libcs_state.rs`.
