# A job overwrote another program's commits to an SQLite database in WAL mode

- **Found by** an independent test of files.
- **Showed as** rows that were committed and then gone, with status 0.
- **Cause.** SQLite keeps the index of its log in a shared mapping, under record locks on that file. The job's mapping is a copy, and was kept in step at locks only while a child ran.
- **Fix.** A record lock or `flock` writes back the shared mappings of its own file first, and has them catch up afterwards (`LockedFile` in `services/mappings/outsiders.rs`). The file's first 128 bytes are written last, since SQLite's readers look at them without a lock.
- **Cost.** Each such call passes over those mappings twice, and publishes if the program has threads.
- **Left.** Mappings beyond 1 MB have only [the allowance](../1000-an-allowance-for-large-mappings.md). Nothing is done for a lock on another file, for one that `close` gives up, or within a section under `continue`.
- **Test.** `a_program_and_another_that_is_not_its_child_take_turns_by_locking_a_mapped_file` in `tests/tests/threads/endings.rs`. Two jobs and a native program also made 6,000 increments in one database, and lost none.
