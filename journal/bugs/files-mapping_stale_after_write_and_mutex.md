# A mapping did not show a `pwrite` to the thread that was told of it

- **Found by** an independent test of files and output.
- **Showed as** old bytes after a hand-over by a plain mutex, under `auto`.
- **Cause.** The new bytes were stored under the runtime's locks, and nothing published them.
- **Fix.** Catching up with a file is a publication. A write to a mapped file costs that.
- **Test.** `a_mapping_shows_whatever_has_changed_its_file` in `tests/tests/threads/endings.rs`, story `written`.
