# A mapping kept its old bytes after `openat2` had emptied its file

- **Found by** an independent test of the table of system calls.
- **Showed as** a wrong answer, which `munmap` then put into the file.
- **Cause.** The list of calls that cut a file by name lacked `openat2`, whose flags lie behind a pointer.
- **Fix.** [One deed for each call](../1731-one-deed-for-each-call.md), and one function for every open's flags.
- **Test.** `tests/privileged/files/3_mapping_keeps_its_old_bytes_after_openat2_has_emptied_its_file`.
