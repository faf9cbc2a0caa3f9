# A timed lock of a free mutex failed while another thread of its rank was in a section

- **Found by** a case.
- **Showed as** `ETIMEDOUT` for a mutex that nobody used.
- **Cause.** The deadline passed while the thread waited for its rank's turn.
- **Fix.** It then makes a try, which may be late.
- **Test.** `tests/privileged/failures/3_timed_lock_of_a_free_mutex_fails_during_another_threads_section`.
