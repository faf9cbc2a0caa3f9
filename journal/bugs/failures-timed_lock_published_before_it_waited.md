# Under `release` a timed lock overran its deadline while a machine was paused

- **Found by** an independent test of failures.
- **Showed as** a read lock that waited ten seconds behind a writer, with a deadline in one.
- **Cause.** A publishing lock published before it waited, which has no deadline.
- **Fix.** One with a deadline leaves that to its unlock, as a try does. It is then held a little longer.
- **Test.** `failures::a_timed_lock_behind_a_writer_ends_while_a_machine_is_paused`.
