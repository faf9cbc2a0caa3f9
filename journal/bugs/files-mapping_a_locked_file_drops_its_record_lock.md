# Mapping a locked file dropped its record lock

- **Found by** an independent test of the fixes of files and output.
- **Showed as** another program finding the file free.
- **Cause.** The runtime closed descriptors of its own of that file, and any `close` drops the process's locks.
- **Fix.** They are parked and used again, until the program closes the file.
- **Test.** `record_locks_are_the_whole_programs` in `tests/tests/threads/endings.rs`, story `locks-mapped`.
