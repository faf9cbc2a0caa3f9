# A mapping did not show what was synced through an overlapping one

- **Found by** an independent test of files and output.
- **Showed as** 0 for 42, with a warning.
- **Cause.** Each is a copy, and a write-back changed only the file.
- **Fix.** The others catch up after it. A store that has not been synced is still a known bug.
- **Test.** `a_mapping_shows_whatever_has_changed_its_file` in `tests/tests/threads/endings.rs`, story `overlapping`.
