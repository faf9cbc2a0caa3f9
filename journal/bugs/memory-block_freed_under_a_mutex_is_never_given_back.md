# A block that was freed under a mutex was never given back

- **Found by** an independent test of the memory model.
- **Showed as** `malloc` failing in another thread, though no block was in use.
- **Cause.** Such a block waits for its sections' unlocks, but only its thread's next `malloc` or `free` looked whether they had come.
- **Fix.** The unlock looks.
- **Test.** `a_block_that_is_freed_under_a_mutex_is_given_back_at_the_unlock` in `tests/tests/threads/memory.rs`.
