# `--resume` took back a change that a rank with threads had loaded and used

- **Found by** an independent test of `--data`.
- **Showed as** 1 entry of 0 taken.
- **Cause.** The ledger did not hear of loads in a handler, in another thread's turn, or of over 16 bytes.
- **Fix.** The first two are remembered until the rank's next unlock, barrier or change. The third is told at once.
- **Test.** `all_of_a_sections_changes_stand_if_another_rank_has_loaded_one` in `tests/tests/faults/cuts.rs`.
