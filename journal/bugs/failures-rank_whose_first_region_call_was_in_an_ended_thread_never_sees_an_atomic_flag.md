# A rank whose first `lockclock_region` was called by a thread that has ended never sees another's atomic store

- **Found by** an independent test of ranks' atomics.
- **Showed as** the title says. A thread got the region and ended, and `main` then polled a flag for ever.
- **Cause.** Interrupts went to the thread that had made that call.
- **Fix.** As that thread ends, it leaves them to the process's first. A rank whose first thread has ended too is still not interrupted.
- **Test.** `a_flag_is_seen_after_the_thread_that_got_its_region_has_ended` in `tests/tests/ranks.rs`.
