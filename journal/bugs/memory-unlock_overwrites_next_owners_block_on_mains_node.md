# An unlock on `main`'s node overwrote a block's next life

- **Found by** an independent test of the memory model.
- **Showed as** a thread's own block turning into a neighbour's old bytes.
- **Cause.** A private page takes a release's bytes with no stamps, and `malloc` stamps nothing there. But a neighbour's outer section still had older bytes.
- **Fix.** An inner unlock first saves an outer section that has bytes of the heap or of a stack, so none is left to store. [Entry 701](../701-time-and-new-lives.md) has the cost.
- **Test.** `an_outer_unlock_does_not_overwrite_the_next_life_of_a_block` in `tests/tests/threads/memory.rs`.
