# `--resume` dealt a number again that an inner section had saved

- **Found by** an independent test of `--data`.
- **Showed as** an overwritten record, with status 0.
- **Cause.** A change was taken back though its own rank had saved what followed from it.
- **Fix.** An inner section's save, a post or a barrier first lets the rank's changes stand ([2140](../2140-what-a-resume-may-take-back.md)).
- **Test.** `so_they_do_if_their_own_rank_has_saved_or_handed_over_anything_since` in `tests/tests/faults/cuts.rs`.
