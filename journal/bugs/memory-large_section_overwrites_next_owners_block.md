# A large section's unlock overwrote a block's next life

- **Found by** an independent test of the memory model.
- **Showed as** 9 MB of a thread's own block turning into another's old bytes, under `restart`.
- **Cause.** The section had handed the block over by an inner mutex. Its unlock then stored its bytes as new unlocked writes, with no look at the tombstone.
- **Fix.** An inner unlock first saves an outer section that has bytes of the heap or of a stack, so none is left to store. [Entry 701](../701-time-and-new-lives.md) has the cost.
- **Test.** `an_outer_unlock_does_not_overwrite_the_next_life_of_a_block` in `tests/tests/threads/memory.rs`.
