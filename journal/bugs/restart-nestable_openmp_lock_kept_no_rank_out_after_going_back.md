# After going back, a nestable OpenMP lock kept no rank out

- **Found by** an independent test of common programs.
- **Showed as** lost updates, with status 0.
- **Cause.** A rank that came back took its locks again, and so was listed twice as their holder. After the unlock it still took the lock for its own.
- **Fix.** Taking them again leaves the list as it was.
- **Test.** `a_nestable_lock_that_was_held_at_the_checkpoint_still_keeps_ranks_out` in `tests/tests/restart.rs`.
