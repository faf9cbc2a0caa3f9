# A timed write lock overran its deadline while a machine was paused

- **Found by** an independent test of failures.
- **Showed as** a wait of ten seconds behind another writer, with a deadline in one.
- **Cause.** The writer named itself before it waited, under a lock whose save has no deadline.
- **Fix.** One with a deadline names itself only once it has the gate.
- **Test.** `failures::a_timed_lock_behind_a_writer_ends_while_a_machine_is_paused`.
