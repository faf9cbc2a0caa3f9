# A mapping lacks a child's writes if that is reaped in an unusual way

- **Found by** an independent test of mapped files.
- **Showed as** an old byte after a `wait` in a handler, another thread's `pclose`, or a `wait` with `SIGCHLD` ignored.
- **Cause.** Mappings caught up only after a trapped wait that succeeded, outside any handler.
- **Fix.** They do after those three too.
- **Test.** `a_mapping_shows_what_a_child_wrote_however_that_is_reaped` in `tests/tests/threads/signals.rs`.
