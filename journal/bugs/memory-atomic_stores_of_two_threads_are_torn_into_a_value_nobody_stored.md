# Two threads' atomic stores to one word are torn into a value that nobody stored

- **Found by** an independent test of memory.
- **Showed as** the title says. Threads on different nodes stored to one word with `omp atomic write` or a release store. A parallel search then reported a place that did not hold its item.
- **Cause.** Such stores are plain moves, a diff holds only the bytes that have changed, and diffs are merged byte by byte.
- **Fix.** Where stores are ordered, a page has one writer at a time, so no two diffs of it are merged. Threads that write to one page take turns ([810](../810-one-writer-at-a-time.md)).
- **Test.** `racing_atomic_stores_leave_one_of_their_values_and_the_bytes_beside_them` in `tests/tests/threads/atomics.rs`.
