# Threads that read one descriptor at once missed the stores to its mapping

- **Found by** an independent test of files and mappings.
- **Showed as** records of zeroes.
- **Cause.** Only the bytes at the offset were written back, and another thread's `read` then moved that.
- **Fix.** As much is written back as all calls under way can reach ([990](../990-mappings-in-step.md)).
- **Test.** `threads_that_read_one_descriptor_at_once_find_the_stores_to_its_mapping` in `tests/tests/threads/endings.rs`.
