# A mapping missed a `pwrite` through a descriptor with `O_APPEND`

- **Found by** an independent test of files and output.
- **Showed as** old bytes at the file's end.
- **Cause.** Linux appends whatever the offset, and the mapping caught up at the offset.
- **Fix.** If the file has grown otherwise than the offset says, it catches up at the end too.
- **Test.** `a_mapping_shows_whatever_has_changed_its_file` in `tests/tests/threads/endings.rs`, story `appended`.
