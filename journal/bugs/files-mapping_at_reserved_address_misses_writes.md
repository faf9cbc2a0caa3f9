# A read-only shared mapping at a fixed address never followed its file

- **Found by** an independent test of files and output.
- **Showed as** old bytes after `pwrite`.
- **Cause.** It was read in once, and not listed.
- **Fix.** It is listed, with a header of its own, until its pages are unmapped or replaced.
- **Test.** `a_mapping_shows_whatever_has_changed_its_file` in `tests/tests/threads/endings.rs`, story `placed`.
