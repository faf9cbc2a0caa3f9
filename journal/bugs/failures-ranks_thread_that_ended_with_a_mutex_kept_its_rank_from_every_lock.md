# A rank's thread that ended with a mutex kept its rank from every lock

- **Found by** an independent test of locks.
- **Showed as** a hang, where a robust mutex natively gives `EOWNERDEAD`.
- **Cause.** Nothing noticed the thread's end, so it kept the turn.
- **Fix.** A key's destructor marks and unlocks its robust mutexes. With any other lock, or where workers are outlived, a thread that has waited ten seconds for the turn stops the job with the reason.
- **Test.** `a_thread_may_end_with_a_robust_mutex` in `tests/tests/ranks/waiting_threads.rs`. The one after it too.
