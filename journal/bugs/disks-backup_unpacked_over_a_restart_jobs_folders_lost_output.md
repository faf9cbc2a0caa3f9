# A backup that was unpacked over a `restart` job's folders lost output

- **Found by** an independent test of `--resume`.
- **Showed as** missing lines, with status 0.
- **Cause.** A machine that had become the first since the backup kept its later count of bytes shown.
- **Fix.** A count beyond the end of the checkpoint's output is not used.
- **Test.** `a_later_count_of_output_is_not_taken_for_that_of_a_backup` in `tests/tests/disk/checkpoints.rs`.
