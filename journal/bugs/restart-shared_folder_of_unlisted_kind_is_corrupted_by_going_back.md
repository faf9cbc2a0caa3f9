# Several machines put one file back at once

- **Found by** an independent test of `--on-failure restart`.
- **Showed as** a run of zeroes in a file on a volume that containers shared.
- **Cause.** A file system of an unlisted kind was taken for each machine's own, so one file had several places.
- **Fix.** Before going back, machines find out by marker files which of them see one directory, and the first of those undoes all their records in order. A lost machine's files there can now be put back too.
- **Test.** `one_machine_puts_back_a_file_that_several_took_for_their_own` in `tests/tests/restart.rs`.
