# A running child that was cued by a file's appearance missed the stores to a mapping

- **Found by** an independent test of files.
- **Showed as** an old byte.
- **Cause.** Only pipes, sockets, locks and `kill` counted as telling.
- **Fix.** [A write-back comes before every sign](../1741-signs.md).
- **Test.** `every_kind_of_sign_follows_the_stores` in `tests/tests/threads/mapped_signs.rs`, and the case of this name in `tests/privileged/files`.
