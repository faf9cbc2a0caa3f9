# A block went back to its old bytes after a hand-over on one of `main`'s pages

- **Found by** an independent test of the memory model.
- **Showed as** the same as with a lazy grant, where there was none.
- **Cause.** The release's bytes stayed in `main`'s private page, so its token had no stamp, and the page's surrender had none either.
- **Fix.** Every message carries its node's time, and every release its worker's. [Entry 701](../701-time-and-new-lives.md) has the cost.
- **Test.** `a_release_with_no_bytes_carries_its_workers_time` in `tests/tests/threads/memory.rs`.
