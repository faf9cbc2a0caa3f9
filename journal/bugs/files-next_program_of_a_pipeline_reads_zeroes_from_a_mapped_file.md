# The next program of a pipeline read zeroes from a mapped file that it was told of

- **Found by** an independent test of files.
- **Showed as** a copy with none of the stores.
- **Cause.** Printing never counted as telling.
- **Fix.** [A write-back comes before every sign](../1741-signs.md).
- **Test.** `every_kind_of_sign_follows_the_stores` in `tests/tests/threads/mapped_signs.rs`, and the case of this name in `tests/privileged/files`.
