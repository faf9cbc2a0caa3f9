# Under `release`, a pipeline that polled with `flush` read stale rows

- **Found by** an independent test of the memory model.
- **Showed as** 3 to 21 stale rows of 300, where `auto` stopped the job.
- **Cause.** `--consistency release` was taken as the user's word that each writer flushes before it stores its flag.
- **Fix.** The job stops under every consistency, and that word is now given by `LOCKCLOCK_FLUSH=first`. A program that flushes first and ran with `--consistency release` must set it.
- **Test.** `polling_with_flush_needs_the_users_word_under_any_consistency` in `tests/tests/openmp.rs`.
