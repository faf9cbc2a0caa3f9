# A plugin that was loaded with `RTLD_DEEPBIND` had private locks and memory

- **Found by** an independent test of libraries.
- **Showed as** lost increments, and a table of zeroes.
- **Cause.** The loader bound it to libc's own functions.
- **Fix.** Its slots for our interposers are bound again after the load.
- **Test.** `a_plugin_that_looks_among_its_own_libraries_first_still_has_the_jobs_locks_and_heap` in `tests/tests/libraries.rs`.
