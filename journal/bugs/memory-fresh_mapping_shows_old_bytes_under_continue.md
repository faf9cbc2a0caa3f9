# A new mapping showed an earlier one's bytes

- **Found by** an independent test of the memory model.
- **Showed as** another thread reading the old contents of a mapping that nobody had written.
- **Cause.** The runtime cleared the recycled block with unlocked stores, which no plain mutex passed on with `continue`.
- **Fix.** Every mutex passes those on under `auto`, and under `entry` it passes on a block that has been dealt again.
- **Test.** `a_new_mapping_is_zeroes_for_whoever_is_handed_it` in `tests/tests/threads/memory.rs`.
