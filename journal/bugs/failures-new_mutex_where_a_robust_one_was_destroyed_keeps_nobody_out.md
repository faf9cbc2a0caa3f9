# A new mutex at the address of a destroyed robust one gives `ENOTRECOVERABLE` for ever, and keeps nobody out

- **Found by** an independent test of the fixes to locks.
- **Showed as** the title says. A robust mutex was given up and destroyed, and its memory was used for one that is set up by assignment, as `std::mutex` is. Every lock call then failed.
- **Cause.** Only `pthread_mutex_init` took an address off the list of mutexes whose holders had ended.
- **Fix.** Whoever takes a listed mutex that is no longer marked as robust takes it off the list.
- **Test.** `a_plain_mutex_works_where_a_robust_one_was_given_up` in `tests/tests/threads/failures.rs`.
