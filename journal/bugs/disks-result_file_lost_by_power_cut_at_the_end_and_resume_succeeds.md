# A job's end was committed before its files were synced

- **Found by** an independent test of `--data` and `--resume`.
- **Showed as** `--resume` giving 0 with a result that was cut short.
- **Cause.** Only `Order::Prepare` synced files, and the end does not pass through it.
- **Fix.** `Order::Finish` syncs them too, and a failure keeps the checkpoint before.
- **Test.** `tests/privileged/disks/1_result_file_lost_by_power_cut_at_the_end_and_resume_succeeds`, which needs a loop device.
