# With `--data`, a `pthread_once` within two ranks' sections deadlocked

- **Found by** an independent test of `--data`.
- **Showed as** a stop as deadlocked, with no fault.
- **Cause.** The second caller waited for the first one's section, which waited for its mutex.
- **Fix.** A rank's initialiser is saved at once ([2140](../2140-what-a-resume-may-take-back.md)).
- **Test.** The story `awaited` of `so_they_do_if_their_own_rank_has_saved_or_handed_over_anything_since` in `tests/tests/faults/cuts.rs`.
