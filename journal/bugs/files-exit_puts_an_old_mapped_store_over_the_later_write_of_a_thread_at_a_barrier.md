# At `exit`, an old store to a mapping is put over the later write of a thread that waits at a barrier

- **Found by** an independent test of the program's end.
- **Showed as** the title says. No fault, any mode. A thread stores "old" to a shared mapping, writes "NEW" to the same bytes through a stream, and waits at a barrier. `main` returns. Natively the file holds "NEW"; here "old", with status 0.
- **Cause.** In `halt::obey`, `can_call` is false at a barrier, so the flush is made `privately`, unseen by the mapping. The conductor's `before_exit` then writes the older store back over it.
- **Fix.** A thread that halts at a barrier leaves its regular files to its deputy, which flushes them once the mappings have been written back. That costs one more round trip for each such thread.
- **Test.** `what_a_thread_at_a_barrier_has_buffered_comes_after_its_stores_to_a_mapping` in `tests/tests/threads/endings.rs`.
