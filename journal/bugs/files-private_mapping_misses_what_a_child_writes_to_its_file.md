# A private mapping for reading missed what a child wrote to its file

- **Found by** an independent test of files and mappings.
- **Showed as** the old byte after `system`, where Linux shows the new.
- **Cause.** Only shared mappings were read again after the wait for a child.
- **Fix.** Private ones are too, unless the file's time of change is as it was, and was then over 2 s old.
- **Cost.** The wait for a child looks at each privately mapped file, and reads it again if it has been changed lately ([1210](../1210-following-private-mappings.md)).
- **Test.** `a_private_mapping_shows_what_a_child_has_written` in `tests/tests/threads/endings.rs`.
