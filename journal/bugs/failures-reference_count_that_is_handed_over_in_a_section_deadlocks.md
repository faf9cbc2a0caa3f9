# Under `continue`, a reference count that was handed over within a section deadlocked

- **Found by** an independent test of `continue`.
- **Showed as** a stop after ten seconds, naming a lock of the runtime's.
- **Cause.** An atomic took its word's lock, and then waited for the word, whose holder needed that lock.
- **Fix.** On a page with held-back bytes it reads the word before it takes the lock, in threads and in ranks.
- **Left.** As read, a futex wait, an atomic of libatomic's, and a semaphore or read-write lock that was set up in the section can still do so. The job is then stopped as before.
- **Test.** `an_atomic_waits_for_a_held_back_word_without_its_lock` in `tests/tests/threads/failures.rs`.
