# Two jobs shared a folder where directories cannot be locked

- **Found by** an independent test of `--data` and `--resume`.
- **Showed as** one job's saved writes vanishing.
- **Cause.** Any error of `flock` was taken for success.
- **Fix.** The lock is on a regular file. A file system that cannot lock even that is refused.
- **Test.** `a_folder_in_use_is_left_alone_though_no_directory_can_be_locked` in `tests/tests/disk/refusals.rs`.
