# With `continue`, a buffer that was listed under a mutex read as zeroes

- **Found by** an independent test of the memory model.
- **Showed as** a buffer that was filled outside any lock, and was stale for the mutex's next holder.
- **Cause.** `auto` passed unlocked writes on only in a job that does not outlive its workers.
- **Fix.** It does so in every job. The unlock waits until they have their second copy.
- **Test.** `plain_mutexes_pass_on_unlocked_writes` in `tests/tests/threads.rs`, and the simulator's oracle.
