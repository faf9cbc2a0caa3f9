# A machine that freezes within a write later puts an old model over the new

- **Found by** an independent test of going back.
- **Showed as** the title says, with status 0. A rank's machine froze as it entered `pwrite`, and woke after the job had gone back and synced a later model.
- **Cause.** The lease was looked at before the call, and nothing fenced the call itself.
- **Fix.** Going back replaces each file on which a lost machine has a burst without an end by a copy ([1980](../1980-fencing-a-late-write.md)).
- **Test.** `tests/privileged/restart/3_machine_that_freezes_within_a_write_puts_an_old_model_over_the_new`.
