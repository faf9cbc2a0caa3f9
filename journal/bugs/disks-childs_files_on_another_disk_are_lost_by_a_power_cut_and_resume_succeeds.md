# What a child has written to another disk than the working directory's is not synced with the checkpoint, and `--resume` succeeds without it

- **Found by** an independent test of `--data` and `--resume`.
- **Showed as** the title says. The job is started from the home directory, and writes its images through `popen("gzip > /scratch/N.gz")`. `--data` is on that scratch disk too. Checkpoints follow, the power fails before the kernel has written those files back, and the job is resumed. The script cuts the power of an ext4 loop disk, so it needs root. - **Seen:** `--resume` gives 0, and 27 of 50 images, whose `pclose` had returned before a committed checkpoint, are empty or missing. Natively a power cut loses them too, but nothing then takes them for done.
- **Cause.** After a child, `sync_changes` in `cli/src/launch/restart/host.rs` calls `sync_working_disk`, which syncs only the file system of the warden's own working directory. By the code, a program that has changed to a directory on another disk is missed too.
- **Fix.** After a child, every file system is synced, which lengthens that checkpoint's pause.
- **Test.** `tests/privileged/disks/2_childs_files_on_another_disk_are_lost_by_a_power_cut_and_resume_succeeds`.
