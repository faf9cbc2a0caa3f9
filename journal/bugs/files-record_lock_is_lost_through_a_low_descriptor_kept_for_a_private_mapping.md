# A record lock was lost through a low descriptor that was parked for a private mapping

- **Found by** an independent test of [an earlier fix](files-private_mapping_misses_what_a_child_writes_to_its_file.md), which had caused it.
- **Showed as** another process that could take the lock, after `dup2` onto a number that the program had never opened.
- **Cause.** The wait for a child opened the locked file at the lowest free number, and had to keep it open there.
- **Fix.** A mapping reads a locked file through a copy, at a high number, of a descriptor that is open already. If none is for reading, a private mapping is not read again after a child.
- **Test.** `a_private_mapping_of_a_locked_file_takes_none_of_the_programs_numbers` in `tests/tests/threads/endings.rs`.
