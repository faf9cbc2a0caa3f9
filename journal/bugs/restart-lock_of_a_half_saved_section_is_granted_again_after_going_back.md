# After going back, the lock of a section that was saved in part was granted again

- **Found by** reading the code, and then a program that showed it.
- **Showed as** a mutex that could be taken, with half a section's writes, after its thread had ended with it. Without the failure it stayed locked.
- **Cause.** The new worker took its locks again, but did not know that part of their sections had been saved.
- **Fix.** `Resumption` lists those locks (`crates/protocol/src/worker/pause.rs`).
- **Test.** `a_section_that_was_saved_in_part_before_the_checkpoint_keeps_its_lock_when_its_thread_ends` in `tests/tests/revival.rs`.
