# An atomic store and an atomic add on one word leave a value that no order can give

- **Found by** an independent test of atomics.
- **Showed as** the title says. The word is 256. One thread stores 0 with release order, and another adds 1. The add finds 256, and the word ends as 1, in over half of 40 rounds. The control's store is sequentially consistent.
- **Cause.** The store changed the second byte and the add the first, and diffs are merged by byte.
- **Fix.** A page has one writer at a time, and the add is made on top of the store or before it ([810](../810-one-writer-at-a-time.md)).
- **Test.** `an_atomic_store_and_an_add_come_in_some_order` in `tests/tests/threads/atomics.rs`.
