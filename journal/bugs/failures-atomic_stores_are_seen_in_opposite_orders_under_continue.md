# In a job that outlives its workers, two readers saw two sequentially consistent stores in opposite orders

- **Found by** an independent test of atomics.
- **Showed as** the title says, with no fault: between threads or ranks with `continue`, and between ranks with `--data`.
- **Cause.** Nobody stood still there while a change was published, since a writer that died would have held them for ever.
- **Fix.** A hold ends when its worker's death is announced, and is made in every job ([950](../950-holds-that-end-with-their-worker.md)).
- **Test.** `so_they_do_any_atomic_change_though_each_shares_a_node_with_a_writer` in `tests/tests/threads/atomics.rs`; `so_they_do_in_a_job_that_outlives_them` and
  `ranks_that_die_within_their_atomics_hold_nobody_up` in `tests/tests/ranks.rs`.
