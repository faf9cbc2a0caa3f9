# A post woke a thread of a rank that had ended

- **Found by** an independent check of records.
- **Showed as** a living waiter that slept on.
- **Cause.** Its threads' waits stayed queued until its process was gone.
- **Fix.** Its node takes them out before the rank is known to have left.
- **Test.** `no_signal_goes_to_a_thread_of_a_rank_that_has_ended` in `tests/tests/ranks.rs`.
