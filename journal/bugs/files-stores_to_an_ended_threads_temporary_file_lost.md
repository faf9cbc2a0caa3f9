# Stores to an ended thread's `O_TMPFILE` were lost after it was given a name

- **Found by** an independent test of files and mappings.
- **Showed as** a result of zeroes.
- **Cause.** The only way to the file ended with that thread's process.
- **Fix.** The process stays for as long as a file without a name is mapped for writing.
- **Test.** `stores_reach_a_file_that_is_given_its_name_after_its_mapper_has_ended` in `tests/tests/threads/endings.rs`.
