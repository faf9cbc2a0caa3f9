# A mapping missed what a child had stored to its own

- **Found by** an independent test of files and mappings.
- **Showed as** old bytes after the wait for the child.
- **Cause.** A file whose time of change was as before was not read again. Stores need not move that time.
- **Fix.** It is always read again ([990](../990-mappings-in-step.md)).
- **Test.** `a_mapping_shows_what_a_child_has_stored_to_its_own` in `tests/tests/threads/endings.rs`.
