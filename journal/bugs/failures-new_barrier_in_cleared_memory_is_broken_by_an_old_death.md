# A rank's new barrier in cleared memory was broken by a death at the old one

- **Found by** an independent test of barriers under `continue`.
- **Showed as** `EOWNERDEAD` at once, before the spare rank had come, and so a stale result.
- **Cause.** A rank numbers its barrier from what the bytes held, so both had one name.
- **Fix.** Once there has been a death, a rank's `pthread_barrier_init` tells the registry, which forgets an idle barrier of that name.
- **Test.** `a_new_barrier_in_cleared_memory_knows_of_no_death` in `tests/tests/ranks.rs`.
