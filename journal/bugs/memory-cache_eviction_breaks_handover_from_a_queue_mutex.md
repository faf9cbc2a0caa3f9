# An eviction broke a hand-over from a queue's mutex

- **Found by** an independent test of the memory model.
- **Showed as** 65 for 1000001, with `--cache`.
- **Cause.** A release found the mutexes whose bytes lay beneath it by the page's frame, which an eviction had turned into a gap.
- **Fix.** Gaps count too.
- **Test.** `data_may_change_its_lock_though_its_page_is_evicted` in `tests/tests/threads/memory.rs`.
