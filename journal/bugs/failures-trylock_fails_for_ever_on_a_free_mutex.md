# A try failed for ever, once a thread had ended holding the mutex

- **Found by** an independent test of lock calls.
- **Showed as** `EBUSY` for a free mutex.
- **Cause.** A lock and an unlock that succeeded left it on the list of such mutexes.
- **Fix.** Taking it, or making it consistent, takes it off.
- **Test.** `a_robust_mutex_tells_its_next_holder_that_the_last_has_ended` in `tests/tests/threads/failures.rs`.
