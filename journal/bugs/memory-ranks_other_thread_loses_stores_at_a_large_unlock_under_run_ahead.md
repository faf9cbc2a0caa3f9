# With `--run-ahead`, a rank's thread lost stores at another's large unlock

- **Found by** an independent test of ranks with several threads.
- **Showed as** cells that had missed a sweep, with status 0.
- **Cause.** A large section's copies were stored in the image and dropped without first being closed to stores.
- **Fix.** They are closed, as for any comparison.
- **Test.** `a_ranks_thread_loses_no_store_at_anothers_large_unlock` in `tests/tests/ranks.rs`.
