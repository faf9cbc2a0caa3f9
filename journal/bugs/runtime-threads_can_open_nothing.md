# No thread could open a file after `main` had lowered its limit of descriptors

- **Found by** an independent test of an earlier fix.
- **Showed as** `EMFILE` with three descriptors open.
- **Cause.** Threads followed the limit, though their descriptors' numbers begin at 256.
- **Fix.** They follow it no lower than 1,024.
- **Test.** `tests/privileged/runtime/2_threads_can_open_nothing_after_main_lowers_its_limit_of_files`.
