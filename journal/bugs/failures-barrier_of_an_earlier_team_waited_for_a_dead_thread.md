# A barrier that an earlier team had used waited for a dead thread for ever

- **Found by** an independent test of the core.
- **Showed as** a hang under `continue`, or a stop for deadlock.
- **Cause.** Threads that had ended well stayed among the barrier's users. So it seemed to know all its members, and no stranger's death could break it.
- **Fix.** A worker that leaves is taken off.
- **Test.** `tests/privileged/failures/2_barrier_that_an_earlier_team…`.
