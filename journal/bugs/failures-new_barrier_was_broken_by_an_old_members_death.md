# A new barrier in cleared memory was broken by the death of an old one's member

- **Found by** an independent test of failures.
- **Showed as** `EOWNERDEAD` at once, at a barrier whose members all lived.
- **Cause.** It had the old one's name, and the registry was told of a new barrier only after a death.
- **Fix.** In a job of ranks that outlives its workers it is always told, which costs a round trip.
- **Test.** `a_new_barrier_in_cleared_memory_knows_no_old_member` in `ranks.rs`.
