# Stores to a file without a name were lost at exit

- **Found by** an independent test of files and mappings.
- **Showed as** old bytes, in the caller that had the file open.
- **Cause.** The exit took it that nobody could read such a file.
- **Fix.** It is written back like any other.
- **Test.** `stores_reach_a_file_without_a_name_at_exit` in `tests/tests/threads/endings.rs`.
