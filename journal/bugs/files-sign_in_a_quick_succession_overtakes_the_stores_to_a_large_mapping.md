# A sign in a quick succession overtook the stores to a large mapping

- **Found by** an independent test of mapped files.
- **Showed as** a reader that found the old byte, with status 0.
- **Cause.** Each write-back was a pass over the whole copy, and such passes had a budget.
- **Fix.** [Tripwires](../1830-tripwires.md) tell which blocks may have changed, and every sign writes those back.
- **Test.** `after_a_long_log_a_sign_still_follows_every_threads_stores` in `tests/tests/threads/mapped_signs.rs`.
