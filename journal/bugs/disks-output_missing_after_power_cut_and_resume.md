# Output that went to a file was missing after a power cut

- **Found by** an independent test of `--data` and `--resume`.
- **Showed as** a third of the lines gone after `--resume`.
- **Cause.** The count of bytes shown was synced, and the bytes were not.
- **Fix.** With `--data`, standard output is synced if it is a file, and its directory once, before it counts as shown. That is one more sync for each megabyte or checkpoint.
- **Test.** `tests/privileged/disks/1_output_missing_after_power_cut_and_resume`, which needs a loop device.
