# A timed lock of a free mutex timed out during another thread's section

- **Found by** an independent test of ranks.
- **Showed as** `ETIMEDOUT` for a mutex that nobody used.
- **Cause.** It waited for the rank's turn, and gave up without having asked.
- **Fix.** At its deadline it asks as a guest. A job that outlives its workers has no guests, and keeps the known case.
- **Test.** `a_timed_lock_takes_a_free_mutex_during_anothers_section` in `tests/tests/ranks/waiting_threads.rs`.
