# Between ranks, a mutex did not pass on an initialiser's writes

- **Found by** an independent test of the core.
- **Showed as** a flag without its table, with no fault.
- **Cause.** The same bug had been mended for threads only.
- **Fix.** A rank's thread that runs an initialiser publishes that section before it takes a lock of the program's.
- **Test.** `once::a_mutex_passes_on_what_an_initialiser_has_written` in `tests/tests/ranks.rs`.
