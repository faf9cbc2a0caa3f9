# A new barrier gave up on threads that were yet to be created

- **Found by** an independent test of the five promises.
- **Showed as** one thread passing a barrier of three, after an unrelated death.
- **Cause.** Any death doomed every barrier that was larger than the living workers.
- **Fix.** After a death `pthread_barrier_init` tells the registry, which costs a round trip. Only later deaths count against that barrier.
- **Test.** `a_barrier_that_is_set_up_after_a_death_waits_for_all_its_members` in `tests/tests/threads/failures.rs`.
