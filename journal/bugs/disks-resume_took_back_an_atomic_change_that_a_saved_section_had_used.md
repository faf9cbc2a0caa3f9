# `--resume` took back an atomic change that a saved section had used

- **Found by** an independent test of the ledger.
- **Showed as** a queue from which 1 entry of 0 had been taken.
- **Cause.** A load left no trace in the ledger.
- **Fix.** Another rank's load lets the change stand. One in a handler, or during another thread's section, cannot wait for the ledger's lock, and still leaves none.
- **Test.** `tests/privileged/disks/2_resume_takes_back_an_atomic_change_that_a_saved_section_has_used`.
