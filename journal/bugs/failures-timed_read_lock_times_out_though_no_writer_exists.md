# `pthread_rwlock_timedrdlock` times out though no writer exists

- **Found by** an independent test of the core.
- **Showed as** `ETIMEDOUT` for half the calls of eight readers, with a deadline of 10 ms.
- **Cause.** Readers pass the gate one at a time, and only a try went on to ask whether there was a writer.
- **Fix.** A reader whose deadline has passed asks too, and waits its turn for up to half a second if there is none.
- **Test.** `a_timed_read_lock_does_not_time_out_among_readers` in `tests/tests/threads/failures.rs`.
