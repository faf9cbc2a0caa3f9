# With `continue`, a release store was seen before its data, or never

- **Found by** an independent test of atomics between ranks.
- **Showed as** stale words behind a flag, or a hang of the rank that polled. It did with `--data` too, and between threads.
- **Cause.** Stores were never ordered in a job that outlives its workers.
- **Fix.** They are, outside sections ([951](../951-ordered-stores-that-outlive-their-writers.md)).
- **Test.** `release_stores_hand_data_over_in_a_job_that_outlives_its_ranks` and `a_rank_that_dies_as_it_stores_keeps_no_page_from_the_others` in `tests/tests/ranks.rs`; `so_it_has_under_continue` in `tests/tests/threads/atomics.rs`.
