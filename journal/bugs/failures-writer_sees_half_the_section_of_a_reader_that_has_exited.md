# A writer saw half the section of a rank that had exited under a read lock

- **Found by** an independent test of ranks.
- **Showed as** a debit without its credit, and status 0.
- **Cause.** An atomic had saved the section so far. A reader holds a seat, which had no word for the mark of a barred lock.
- **Fix.** All seats of a lock have their mark in one word of it. That keeps writers out until the lock is set up anew. Readers still pass, as on one machine.
- **Cost.** A rank's read lock and write lock each look at its worker's state once more.
- **Test.** `an_exit_after_part_of_a_readers_section_is_saved_keeps_writers_out` in `tests/tests/ranks.rs`.
