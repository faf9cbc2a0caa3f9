# A private mapping missed what a child stored through its own to a file in tmpfs

- **Found by** an independent test of [an earlier fix](files-private_mapping_misses_what_a_child_writes_to_its_file.md).
- **Showed as** the old byte, if the file was over 2 s old.
- **Cause.** In tmpfs a read fault maps the page for writing too, so the store moves no time of the file.
- **Fix.** The first 16 such mappings, of 4 MB in all, are read again whatever their times. Further ones are not, which LIMITS.md says ([1210](../1210-following-private-mappings.md)).
- **Cost.** A pass over those for each wait for a child.
- **Test.** `a_private_mapping_shows_a_childs_store_to_a_file_in_memory` in `tests/tests/threads/endings.rs`.
