# Under `release`, a pipeline that polled with `flush` read stale rows

- **Found by** an independent test of the memory model.
- **Showed as** 3 to 21 stale rows of 300, where `auto` stopped the job.
- **Cause.** `--consistency release` was taken as the user's word that each writer flushes before it stores its flag.
- **Fix.** The job stops under every consistency, and that word is now given by `LOCKCLOCK_FLUSH=first`. A program that flushes first and ran with `--consistency release` must set it.
- **Test.** `polling_a_plain_flag_with_flush_needs_a_strict_job` in `tests/tests/openmp.rs`. `--strict` has since replaced the variable ([1310](../1310-atomics-as-calls.md)).
