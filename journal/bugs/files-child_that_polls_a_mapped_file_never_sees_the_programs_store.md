# A child that polled a mapped file never saw the program's store

- **Found by** an independent test of files.
- **Showed as** a child that gave up while the program waited for it.
- **Cause.** A wait wrote nothing back.
- **Fix.** The wait for a child is [a sign](../1741-signs.md).
- **Test.** `every_kind_of_sign_follows_the_stores` in `tests/tests/threads/mapped_signs.rs`, and the case of this name in `tests/privileged/files`.
