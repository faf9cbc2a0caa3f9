# Under `continue`, the second threads of two ranks saw two atomics in opposite orders

- **Found by** an independent test of the core.
- **Showed as** a disagreement in a tenth of the rounds. A test of the fix also found a hang: a thread waited for held-back bytes while another of its rank held all ranks still for an atomic.
- **Cause.** Each word had its own lock there, so two changes were published at once, and only one thread of a rank stands still for that.
- **Fix.** All words have one lock, under which no thread of the rank waits for held-back bytes ([1171](../1171-one-lock-for-a-ranks-atomics.md)).
- **Test.** `so_do_second_threads_in_a_job_that_outlives_its_ranks` and `a_wait_for_held_back_bytes_keeps_their_holder_from_no_atomic` in `tests/tests/ranks.rs`.
