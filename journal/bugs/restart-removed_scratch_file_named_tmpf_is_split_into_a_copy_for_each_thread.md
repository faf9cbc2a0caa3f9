# After going back, each thread has its own copy of a removed scratch file whose name began with `tmpf`

- **Found by** an independent test of `restart`.
- **Showed as** the title says. Two threads had each opened `tmpfile.bin`, and one had removed it. After going back each had a copy of its own, and read zeroes for the other's value.
- **Cause.** A removed file whose name began as those of `tmpfile` do was taken for one that no other worker has open.
- **Fix.** On a machine's own disk the kernel is asked whether the file is open elsewhere, and if so the checkpoint is put off.
- **Test.** `tests/privileged/restart/3_removed_scratch_file_named_tmpf_is_split_into_a_copy_for_each_thread`.
