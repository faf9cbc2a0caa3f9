# A timed read lock overran its deadline for as long as a machine was paused

- **Found by** an independent test of the changes to read-write locks.
- **Showed as** 10 s for a deadline of 1 s.
- **Cause.** After its deadline it asked whether there was a writer, and whether that lived, with no deadline.
- **Fix.** A reader that has waited half a second asks nothing. One with a nearer deadline still can overrun, which is a known bug.
- **Test.** `tests/privileged/failures/3_timed_read_lock_overruns_its_deadline_while_a_machine_is_paused`.
