# A file's time was not put back

- **Found by** an independent test of `--on-failure restart`.
- **Showed as** a program that took a file for done, and skipped it.
- **Cause.** The log had only its length and mode.
- **Fix.** It has the time too, and `utimensat` counts as a change.
- **Test.** `a_files_time_is_put_back` in `tests/tests/restart.rs`.
