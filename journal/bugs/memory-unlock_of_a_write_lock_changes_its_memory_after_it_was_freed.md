# `pthread_rwlock_unlock` changes a byte of the lock after its next holder has freed it

- **Found by** an independent test of the fixes to locks.
- **Showed as** the title says. One thread set `done` in a request under its write lock. Another saw that under a read lock, freed the request, and filled a new block. Byte 4 of that block was often one less than was stored.
- **Cause.** The count of writers, which was added for `pthread_rwlock_tryrdlock`, was decremented after the unlock.
- **Fix.** The writer counts itself out before it gives the gate up. The unlocks of mutexes, spin locks and semaphores, and the waits of barriers and condition variables, were read for the same mistake, and do not make it.
- **Test.** `a_write_locks_memory_may_be_reused_as_soon_as_it_is_unlocked` in `tests/tests/threads/failures.rs`.
