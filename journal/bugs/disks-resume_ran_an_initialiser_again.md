# `--resume` ran an initialiser again over what an inner section had saved

- **Found by** an independent test of `--data`.
- **Showed as** an overwritten record, with status 0.
- **Cause.** With `--data`, a rank's initialiser was left to the section around it.
- **Fix.** It is saved at once, and a job that resumes bars that section's lock ([2140](../2140-what-a-resume-may-take-back.md)).
- **Test.** `a_change_whose_old_value_is_not_known_bars_the_lock_too` in `tests/tests/faults/cuts.rs`.
