# `--resume` took back a flag that a saved inner section had set again

- **Found by** an independent test of `--data`.
- **Showed as** the inner section's record with a flag of 0.
- **Cause.** The second store changed nothing, so only the first was listed.
- **Fix.** An inner section's save first lets the rank's changes stand ([2140](../2140-what-a-resume-may-take-back.md)).
- **Test.** `so_they_do_if_their_own_rank_has_saved_or_handed_over_anything_since` in `tests/tests/faults/cuts.rs`.
