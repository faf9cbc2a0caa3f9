# A barrier waited for ever for a thread that died before its first arrival

- **Found by** an independent test of the five promises.
- **Showed as** a hang, unless `main` waited in a plain join.
- **Cause.** The registry did not know that `main` was blocked on a semaphore or in a timed join.
- **Fix.** A timed join asks the registry. After a death, nodes report workers that have waited a second for a lock or a signal. A `main` that polls still counts as able to come.
- **Test.** `a_barrier_gives_up_on_a_dead_member_that_never_came_however_main_waits` in `tests/tests/threads/failures.rs`.
