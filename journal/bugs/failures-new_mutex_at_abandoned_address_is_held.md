# A new mutex counted as held, since an earlier one at its address was left locked

- **Found by** an independent test of lock calls.
- **Showed as** `EDEADLK` and a warning.
- **Cause.** A lock is named by its address alone.
- **Fix.** `pthread_mutex_init` gives such a lock up. A mutex on its holder's own stack is marked, so a static initialiser is noticed there too.
- **Test.** `a_new_mutex_is_free_though_the_last_at_its_address_was_left_locked` in `tests/tests/threads/failures.rs`.
