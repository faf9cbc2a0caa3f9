# A C11 release store is seen before its data, by an acquire load that looks once and does not poll

- **Found by** an independent test of atomics.
- **Showed as** the title says. A thread fills an array and stores a flag with release order. `main` loads it once with acquire order, and finds it set and the data old. The control's store is sequentially consistent.
- **Cause.** Both are plain moves, and stores were ordered only in a program that polls. This one gives no sign before it has read the old data.
- **Fix.** Under `release`, the default, stores are always ordered. That costs much speed ([810](../810-one-writer-at-a-time.md)).
- **Test.** `a_release_store_is_seen_after_its_data_by_a_load_that_looks_once` in `tests/tests/threads/atomics.rs`.
