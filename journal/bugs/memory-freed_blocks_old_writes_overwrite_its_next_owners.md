# A freed block's old writes overwrote its next owner's

- **Found by** an independent test of the memory model.
- **Showed as** a thread's own fresh blocks going back, at a barrier, to bytes from before they were freed.
- **Cause.** A lazy grant brought no stamp. So the thread that freed the blocks unread, and the next owner after it, had earlier times than the old writes.
- **Fix.** Every message carries its node's time, and every release its worker's. [Entry 701](../701-time-and-new-lives.md) has the cost.
- **Test.** `a_lazy_grant_carries_the_time_of_the_writes_that_it_leaves_out` in `tests/tests/threads/memory.rs`.
