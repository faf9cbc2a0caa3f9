# Under `continue`, the post of a semaphore that had been set up in the same section deadlocked

- **Found by** an independent test of `continue`.
- **Showed as** a stop for a deadlock, though the holder only posted.
- **Cause.** The waiter took the semaphore's lock, and then waited for the count, which was held back. The post needed that lock.
- **Fix.** It waits for the count first, as an atomic does for its word.
- **Test.** `a_semaphore_waits_for_a_held_back_count_without_its_lock` in `tests/tests/threads/failures.rs`.
