# Renamed files lost their ACLs and attributes

- **Found by** an independent test of `--on-failure restart`.
- **Showed as** a file that its whole group could read after a restart.
- **Cause.** Most renames were undone by making copies, which had only a length and a mode.
- **Fix.** Renames are undone by renames, in the reverse of their order. A file that does come back as a copy gets its attributes, group and, where that is allowed, owner.
- **Test.** `files_keep_their_attributes_and_a_renamed_directory_its_files` in `tests/tests/restart.rs`.
