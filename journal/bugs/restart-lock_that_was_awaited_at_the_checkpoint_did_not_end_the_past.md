# A lock that was awaited at the checkpoint did not end the past

- **Found by** an independent test of the end of the past.
- **Showed as** a shot that was twice in a stack, with status 0.
- **Cause.** The copy goes on within its wait, and told its warden of that only at its next system call. Another thread looked first.
- **Fix.** A copy of a process that has ever waited for a lock tells its warden before it goes on. `openat2` can make a claim too.
- **Test.** `tests/privileged/restart/1_lock_that_was_awaited_at_the_checkpoint…`.
