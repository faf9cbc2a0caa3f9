# A mapping for reading lost sight of a renamed file

- **Found by** an independent test of files and mappings.
- **Showed as** old bytes after the wait for a child.
- **Cause.** It knew only the old name.
- **Fix.** A real mapping of one page tells the new one, except with `restart` ([990](../990-mappings-in-step.md)).
- **Test.** `a_threads_mapping_for_reading_follows_its_file_under_any_name` in `tests/tests/threads/endings.rs`.
