# A key that was pressed at the terminal made the checkpoint impossible to resume

- **Found by** an independent test of the operator's tools.
- **Showed as** `--resume` that waited for ever for the same keys, though the program never read them.
- **Cause.** The checkpoint's digest covered all that had been read ahead.
- **Fix.** For a terminal it covers only what the program has read.
- **Test.** `keys_that_the_program_has_not_read_need_not_be_typed_again` in `tests/tests/disk/checkpoints.rs`.
