# Stores were lost after a child had shortened the mapped file

- **Found by** an independent test of files and mappings.
- **Showed as** old bytes in the mapping, and synced stores that never reached the file.
- **Cause.** Only what the file still had was read again, so the twin kept the rest.
- **Fix.** A mapping remembers how far it has bytes of its file, and catches up that far.
- **Test.** `a_mapping_forgets_what_a_child_has_cut_off_its_file` in `tests/tests/threads/endings.rs`.
