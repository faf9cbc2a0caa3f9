# A backup by `tar` of a stopped job was refused as modified

- **Found by** an independent test of `--resume`.
- **Showed as** status 70 for a written file of over 256 KB. 0.3.1 compared no times.
- **Cause.** Times were compared to the nanosecond, and `tar` keeps seconds.
- **Fix.** A time counts as the same if it is the old one cut to a coarser unit.
- **Test.** `a_backup_may_keep_only_the_seconds_of_a_large_files_time` in `tests/tests/disk/premises.rs`.
