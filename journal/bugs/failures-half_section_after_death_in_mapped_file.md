# A mapped file kept half of a discarded section

- **Found by** an independent test of the five promises.
- **Showed as** a file that differed from memory for as long as nobody wrote it back.
- **Cause.** A dead worker's synced bytes were left to the next write-back.
- **Fix.** The first thread that synchronises after the death is known writes those pages back.
- **Test.** `what_a_discarded_section_had_synced_is_taken_out_of_the_file` in `tests/tests/threads/failures.rs`.
