# A mapping never showed what another program wrote

- **Found by** an independent test of files and output.
- **Showed as** old bytes after `msync(MS_INVALIDATE)`, while `pread` gave the new.
- **Cause.** It followed only the job's own writes.
- **Fix.** `MS_INVALIDATE` and the wait for a child read the file again if its time of change is new.
- **Test.** `a_mapping_shows_whatever_has_changed_its_file` in `tests/tests/threads/endings.rs`, story `outside`.
