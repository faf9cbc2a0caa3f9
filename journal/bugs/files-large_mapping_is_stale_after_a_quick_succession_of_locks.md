# A large mapping was stale after a quick succession of locks on another file

- **Found by** an independent test of mapped files.
- **Showed as** an old byte under the lock, with status 0.
- **Cause.** Catching up reads the whole file, and was left out beyond a budget.
- **Fix.** Beyond the budget the file's time and length are compared with those after the job's own last write. A store to another program's mapping may change neither, and still has a case.
- **Test.** `a_large_mapping_shows_anothers_write_amid_a_quick_succession_of_locks` in `tests/tests/threads/mapped_signs.rs`.
