# GNU `sort --parallel=4` dies of a segmentation fault now and then, with no fault

- **Found by** an independent test of programs that others wrote.
- **Showed as** the title says. About one job in ten of 270,000 lines crashed on a busy machine.
- **Cause.** A count that is written under one mutex is read under another, and its page was seen before the pages that it counts.
- **Fix.** Under `release` stores are always ordered, so a section's pages are seen all at once. On a busy machine `sort` took 69 to 77 s, where it had taken 9 ([810](../810-one-writer-at-a-time.md)).
- **Test.** `sort` in `tests/tests/packaged.rs`, and `a_count_that_is_read_under_another_mutex_is_seen_after_its_items` in `tests/tests/threads/atomics.rs`, which has its race alone.
