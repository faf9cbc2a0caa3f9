# A lock that `main` held at its `pthread_exit` was never granted again

- **Found by** an independent test of lock calls.
- **Showed as** a deadlock.
- **Cause.** `main`'s worker stays to end the job, and kept its locks.
- **Fix.** It unlocks them, and lists them as any thread does.
- **Test.** `a_mutex_that_main_holds_at_its_end_is_granted_again` in `tests/tests/threads/failures.rs`.
