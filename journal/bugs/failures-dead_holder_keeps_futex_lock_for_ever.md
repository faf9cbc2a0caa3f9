# A thread that died holding a futex lock blocked the others without a word

- **Found by** an independent test of lock calls.
- **Showed as** a silent hang.
- **Cause.** A futex wait looked again four times a second, and so never counted as blocked.
- **Fix.** After a death and five seconds in vain it waits without a deadline, so the job is stopped if all are blocked. No runtime can know that the word is a lock, and so free it.
- **Test.** `a_wait_for_a_futex_lock_whose_holder_has_died_stops_the_job` in `tests/tests/threads/failures.rs`.
