# A count that is read under another mutex is seen before the items that it counts

- **Found by** an independent test of memory.
- **Showed as** the title says. Under `--consistency release`, a thread appends an item and raises a count under one mutex. A thread on the same node reads both under another, and has a word of its own on the items' page. The control uses one mutex.
- **Cause.** The reader's section had a private copy of the items' page, and read the count from the node's image, which the other's unlock had changed.
- **Fix.** Under `release` stores are always ordered, so the reader stands still for the writer's publication, and then refreshes its copies ([810](../810-one-writer-at-a-time.md)).
- **Test.** `a_count_that_is_read_under_another_mutex_is_seen_after_its_items` in `tests/tests/threads/atomics.rs`.
