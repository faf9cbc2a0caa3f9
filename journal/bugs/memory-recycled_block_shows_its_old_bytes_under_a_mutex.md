# Zeroes that were stored in a recycled block were lost

- **Found by** an independent test of the memory model.
- **Showed as** wrong sums of a `std::vector` under a mutex.
- **Cause.** `malloc` stamped the block's old bytes anew, but nothing passed them on if it was called in a section. Another thread saw zeroes there, so its stores of zero bound nothing.
- **Fix.** An unlock passes on what its section has renewed, under any consistency. A block that is dealt again also loses the bytes that open sections had of it.
- **Test.** `zeroes_that_are_stored_in_a_recycled_block_are_kept` in `tests/tests/threads/memory.rs`.
