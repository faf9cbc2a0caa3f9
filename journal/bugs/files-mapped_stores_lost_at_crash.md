# Stores to a mapped file were lost when the program crashed

- **Found by** an independent test of files and output.
- **Showed as** old contents after `abort`.
- **Cause.** Only `exit` and `_exit` wrote mappings back.
- **Fix.** A fatal signal goes through [the one ending](../721-one-ending.md) too, unless it is `SIGKILL`.
- **Test.** `every_ending_leaves_every_threads_stores_in_a_mapped_file` in `tests/tests/threads/endings.rs`.
