# A thread cannot map a file that `main` opened before it gave up root

- **Found by** an independent test of an earlier fix.
- **Showed as** the title says. A daemon opens its data file, calls `setuid`, and a thread maps that descriptor. The job stopped with 70.
- **Cause.** A mapping's file was opened again by name or through `/proc`, with the new user's rights.
- **Fix.** Once the program has changed its user, a file that cannot be opened again is read and written by the deputy of the process that has it open (`services/mappings/access.rs`). That costs a few round trips for each call on it. The stand-ins of record locks are still opened again.
- **Test.** `tests/privileged/runtime/2_thread_cannot_map_a_file_that_main_opened_before_it_gave_root_up`.
