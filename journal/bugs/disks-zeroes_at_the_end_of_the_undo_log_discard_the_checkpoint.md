# Zeroes at the end of the undo log made a checkpoint count as damaged

- **Found by** reading, in an independent test of `--data` with `restart`.
- **Showed as** a `--resume` that found no checkpoint, if the power had failed on every machine while an entry was being written.
- **Cause.** Only an entry that was cut short counted as never written. Some file systems store a file's length before its bytes.
- **Fix.** So does a last entry that is all zeroes, or whose last sectors are.
- **Test.** `zeroes_at_the_end_of_every_undo_log_are_an_entry_that_was_never_written` in `tests/tests/disk/checkpoints.rs`.
