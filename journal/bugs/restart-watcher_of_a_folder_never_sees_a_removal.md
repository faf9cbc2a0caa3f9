# A folder's watcher never sees the removal of an older file

- **Found by** an independent test of going back.
- **Showed as** a wait for `IN_DELETE` that never ended, with no failure.
- **Cause.** `unlink` had become a rename into a bin.
- **Fix.** It is a real `unlink` again, and a link on its way keeps the evidence ([2101](../2101-a-way-through-the-bin.md)). With `noatime` or on a file server the bug is open.
- **Test.** `a_watcher_is_told_of_a_removal` in `tests/tests/revival/queues.rs`.
