# Record locks conflicted between threads

- **Found by** an independent test of files and output.
- **Showed as** -1 from `lockf`, and "database is locked" from SQLite.
- **Cause.** Each thread's process was another owner.
- **Fix.** All are taken in `main`'s process, and a `close` anywhere drops them. That costs up to three round trips for each.
- **Test.** `record_locks_are_the_whole_programs` in `tests/tests/threads/endings.rs`.
