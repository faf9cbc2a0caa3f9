# What the program wrote with Linux's own asynchronous I/O (`io_submit`, libaio) is not undone, so it is applied twice

- **Found by** an independent test of `restart`.
- **Showed as** the title says. A digit that the program had raised with `io_submit` was raised twice, with status 0.
- **Cause.** Neither `IRREVERSIBLE` in crates/preload/src/restart/files.rs nor `SystemCall::target` in base/spans.rs has `io_submit`. By the source, a context that is never destroyed puts every checkpoint off, and the job then goes back to its start with the same silence.
- **Fix.** A call that is not listed as harmless or undone is irreversible. [Entry 751](../751-what-is-known-to-be-harmless.md).
- **Test.** `whatever_is_not_known_to_be_harmless_is_not_done_twice` in `tests/tests/revival.rs`.
