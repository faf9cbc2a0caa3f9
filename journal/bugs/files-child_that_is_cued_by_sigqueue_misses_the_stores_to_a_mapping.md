# A running child that was cued by `sigqueue` missed the stores to a mapping

- **Found by** an independent test of files.
- **Showed as** an old byte.
- **Cause.** Of the calls that send signals, only `kill` counted as telling.
- **Fix.** All of them do, by the table of deeds.
- **Test.** `every_kind_of_sign_follows_the_stores` in `tests/tests/threads/mapped_signs.rs`, and the case of this name in `tests/privileged/files`.
