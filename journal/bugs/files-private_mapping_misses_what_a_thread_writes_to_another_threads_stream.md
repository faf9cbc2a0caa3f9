# A private mapping missed what a thread wrote to another thread's stream

- **Found by** an independent test of files and mappings.
- **Showed as** old bytes after `fflush` and a join.
- **Cause.** A deputy wrote them, and nothing caught up after it.
- **Fix.** If the file is mapped, the deputy reports which bytes it may have flushed, and its caller has the mappings show those (`unseen.rs`).
- **Test.** `a_private_mapping_shows_what_is_written_through_another_threads_stream` in `tests/tests/threads/endings.rs`.
