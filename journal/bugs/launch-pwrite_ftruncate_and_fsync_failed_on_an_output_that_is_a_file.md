# `pwrite`, `ftruncate` and `fsync` failed on an output that is a file

- **Found by** following a lead from an independent test of the command.
- **Showed as** "Illegal seek" and "Invalid argument", unless the program had made a seek first.
- **Cause.** Only `lseek` had `main` ask for the file in the place of the job's pipe.
- **Fix.** So do these calls and their kin, `fallocate`, `splice` and `copy_file_range`. Over ssh and under `restart` they still meet a pipe, which LIMITS.md says.
- **Test.** `the_output_can_be_written_at_an_offset_truncated_and_synced` in `tests/tests/threads/output_file.rs`.
