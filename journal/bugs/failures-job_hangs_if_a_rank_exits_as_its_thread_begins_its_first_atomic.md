# The job hung if a rank ended as its second thread began its first atomic

- **Found by** an independent test of ranks.
- **Showed as** a silent hang under `continue`, within a few jobs of 16 ranks.
- **Cause.** A thread that had waited behind the rank's leaving still began its own call, which the registry never answered. The rank's stand-in waited behind that, and the others' interrupts for the stand-in.
- **Fix.** Whether the rank is ending is tested while the driver is held, so no other thread begins a call then.
- **Test.** `a_rank_may_end_as_its_thread_begins_its_first_atomic` in `tests/tests/ranks.rs`.
