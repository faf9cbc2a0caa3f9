# A message that the program has put in a POSIX queue is sent again after a restart

- **Found by** an independent test of `restart`.
- **Showed as** the title says. After a restart the queue held two messages for one, with status 0.
- **Cause.** `IRREVERSIBLE` and `change_of` in crates/preload/src/restart/files.rs have none of the `mq_` calls, though base/signature.rs serves them.
- **Fix.** A call that is not listed as harmless or undone is irreversible. [Entry 751](../751-what-is-known-to-be-harmless.md).
- **Test.** `whatever_is_not_known_to_be_harmless_is_not_done_twice` in `tests/tests/revival.rs`.
