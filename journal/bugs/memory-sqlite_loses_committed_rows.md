# SQLite lost committed rows with the default options

- **Found by** an independent test of the memory model.
- **Showed as** 120 inserts by three threads in WAL mode, of which 105 to 115 were in the table.
- **Cause.** SQLite holds a connection's mutex around each call, and lets the next writer in by another. Under `auto` that one did not pass on what was written under the first.
- **Fix.** `release` is the default of threads and OpenMP programs. [Entry 700](../700-posix-by-default.md) has the cost.
- **Test.** `by_default_a_mutex_passes_on_what_was_written_under_another` in `tests/tests/threads/memory.rs`, story `nested`.
