# A look under a file lock was shown the past

- **Found by** an independent test of going back.
- **Showed as** a shot that was twice in a stack, with status 0.
- **Cause.** An old answer was repeated because it had once been true. But the lock that kept it true had been free in between.
- **Fix.** The past ends for the whole job before any lock, claim or child, and a job that had a lock at a checkpoint has none ([1750](../1750-what-is-left-of-the-past.md)).
- **Test.** `looks::no_past_is_shown_to_a_job_that_has_a_lock_or_a_claim` in `tests/tests/revival`, and `tests/privileged/restart/1_look_under_a_file_lock…`.
