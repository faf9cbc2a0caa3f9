# A handler's write to a pipe overtook its store, during a join

- **Found by** an independent test of ordered stores.
- **Showed as** a thread that read the byte, and found the old value.
- **Cause.** No store was shown while a call was in progress.
- **Fix.** A handler that has stores to show ends the join first, and its thread makes that again.
- **Test.** `a_handlers_store_during_a_join_is_seen_before_its_write_to_a_pipe` in `tests/tests/threads/atomics.rs`.
