# Files that were written after a child had run were not synced

- **Found by** an independent test of `--data` and `--resume`.
- **Showed as** empty files after a power cut and `--resume`.
- **Cause.** After something irreversible the recorder noted no more names, and a checkpoint syncs only those that it knows.
- **Fix.** Names are still noted. What a child writes is unseen, so after one the whole file system of the working directory is synced too, which lengthens that checkpoint's pause.
- **Test.** `tests/privileged/disks/1_files_written_after_a_child_are_not_synced`, which needs a loop device.
