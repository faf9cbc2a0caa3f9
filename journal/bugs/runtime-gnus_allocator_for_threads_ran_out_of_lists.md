# `__mt_alloc` stopped a job once as many threads had come and gone as it has lists

- **Found by** an independent test of [the earlier fix](runtime-gnus_allocator_for_threads_deals_one_block_to_several.md), which had caused it.
- **Showed as** status 70 at the 4,095th thread, however few were alive.
- **Cause.** A thread's list was that of its number, and numbers are never used again.
- **Fix.** A later thread takes over the list of one that has ended, after a join of that, as it does an arena.
- **Test.** `a_late_thread_takes_over_the_list_of_one_that_has_ended` in `tests/tests/threads/libcs_state.rs`.
