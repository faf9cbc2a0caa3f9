# A rank that was killed behind a script counted as finished

- **Found by** an independent test of ranks.
- **Showed as** a partial result and status 0.
- **Cause.** The node went by its own child's status.
- **Fix.** A rank that has used the job and ends without leaving it has died. That is still noticed only when its script ends.
- **Test.** `a_rank_that_is_killed_behind_a_script_has_died` in `tests/tests/ranks.rs`.
