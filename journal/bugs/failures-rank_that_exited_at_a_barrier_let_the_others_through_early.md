# A rank that exited at a barrier let the others through early

- **Found by** an independent check of records.
- **Showed as** a stale result after `lockclock_barrier`, with status 0.
- **Cause.** The rank no longer counted as living, but still as waiting.
- **Fix.** It leaves the barrier of all. At a `pthread_barrier_t` its arrival counts, as natively, but it is neither blocked nor the serial one.
- **Test.** `a_rank_that_exits_at_the_barrier_does_not_stand_in_for_a_living_one` in `tests/tests/ranks.rs`.
