# Under `continue`, a try to read never returned for a lock that stays locked

- **Found by** an independent test of the changes to read-write locks.
- **Showed as** a silent hang.
- **Cause.** It waited for the gate or for a writer that lives, and a barred lock has neither.
- **Fix.** A barred lock counts as having a writer.
- **Test.** `tests/privileged/failures/3_tryrdlock_never_returns_for_a_lock_that_stays_locked_under_continue`.
