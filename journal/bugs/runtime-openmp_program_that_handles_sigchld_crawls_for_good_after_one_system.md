# After one `system`, an OpenMP program that handles SIGCHLD crawled through its serial locks

- **Found by** an independent test of the changes to signal handlers.
- **Showed as** a few thousand sections a second, where there were millions.
- **Cause.** `system` blocks the signal while it waits. That was taken for a lasting mask, after which no lock is elided.
- **Fix.** It no longer counts. Other brief masks still do, which is a known bug.
- **Test.** `the_serial_part_takes_no_lock_in_earnest_after_a_command` in `tests/tests/openmp.rs`.
