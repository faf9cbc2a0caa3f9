# A mapping that a separate lock file guards was stale

- **Found by** an independent test of files.
- **Showed as** another program's mark that was not seen.
- **Cause.** Only the windows of the file that was locked were kept in step.
- **Fix.** All copies are written back before any lock or unlock, and catch up after it.
- **Test.** `every_kind_of_sign_follows_the_stores` in `tests/tests/threads/mapped_signs.rs`, and the case of this name in `tests/privileged/files`.
