# A threads program that has taken a named semaphore is sent back, and then waits for itself for ever

- **Found by** an independent test of `restart`.
- **Showed as** the title says. After going back, `sem_wait` waited for the slot that the job itself had taken.
- **Cause.** Only `rank::consider` in crates/preload/src/process/checkpoint/rank.rs announces a shared, writable mapping as `Irreversible`. In a threads program a named semaphore is mapped by `attachments::attach` in crates/preload/src/trap/attachments.rs, which tells the warden nothing.
- **Fix.** Threads and ranks announce a shared mapping that may be written by one rule. [Entry 751](../751-what-is-known-to-be-harmless.md).
- **Test.** `a_named_semaphore_is_not_taken_twice` in `tests/tests/revival.rs`.
