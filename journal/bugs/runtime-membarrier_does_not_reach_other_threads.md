# `membarrier` succeeds without reaching the other threads, so an item is reclaimed under its reader

- **Found by** an independent test of atomics.
- **Showed as** the title says. The default mode, no fault. Hazard pointers with an asymmetric fence: the reader announces its item with only a compiler barrier, and the writer calls `membarrier(MEMBARRIER_CMD_PRIVATE_EXPEDITED)` before it looks. (From memory, liburcu's default flavour and folly's hazard pointers work so; neither was at hand to try.) The writer misses the announcement and overwrites the item, and the reader sees that. The status is 0, with no warning. The control gives both sides a real fence.
- **Cause.** The call goes to the kernel, which knows only the caller's process. The reader's store stays in its private copy until it next shows its stores (`crates/lockclock/src/runtime/ordering.rs`).
- **Fix.** The call fails with `ENOSYS`, as on a kernel without it. A fence that is asked for all the same stops a program that has threads.
- **Test.** `membarrier_is_not_offered_and_stops_the_job` in `tests/tests/threads/atomics.rs`.
