# Stores to an `O_TMPFILE` file were dropped though it had been given a name

- **Found by** an independent test of files and output.
- **Showed as** a file of zeroes.
- **Cause.** Whether it had a name was noted when it was mapped.
- **Fix.** That is looked at when the program ends.
- **Test.** `every_ending_leaves_every_threads_stores_in_a_mapped_file` in `tests/tests/threads/endings.rs`, story `linked`.
