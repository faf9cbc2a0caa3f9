# A writer was granted a read-write lock whose last writer had ended half way

- **Found by** an independent test of the changes to read-write locks.
- **Showed as** a debit without its credit.
- **Cause.** The mark of a barred lock lay in the words that name its writers, and the next writer changed it.
- **Fix.** The mark has a word of its own.
- **Test.** `a_lock_stays_locked_if_its_holder_has_ended_with_part_of_the_section_saved` in `tests/tests/threads/failures.rs`.
