# A mapped file that was emptied by name got its old contents back

- **Found by** an independent test of files and output.
- **Showed as** a count of 200 for 100.
- **Cause.** Only calls on a descriptor were seen to change a file.
- **Fix.** `O_TRUNC`, `creat` and `truncate` are treated as `ftruncate` is. So is the end of a file to which `pwrite` has appended.
- **Test.** `a_mapping_shows_whatever_has_changed_its_file` in `tests/tests/threads/endings.rs`, story `emptied`.
