# A rank's thread unlocked another thread's mutex

- **Found by** an independent test of locks.
- **Showed as** half a section, seen by another rank after a stray unlock of an error-checking mutex.
- **Cause.** An unlock asked only whether the rank held the mutex.
- **Fix.** An error-checking, recursive or robust one gives `EPERM` to any thread but its holder, at a condition wait too.
- **Test.** `only_its_own_thread_unlocks_a_mutex_that_knows_its_holder` in `tests/tests/ranks/waiting_threads.rs`.
