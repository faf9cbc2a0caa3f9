# `--resume` was refused once the log had been renamed

- **Found by** an independent comparison with release 0.3.1.
- **Showed as** status 70 after `mv log log.1`, with the advice to give `>>`, which had been given.
- **Cause.** The output's file was known by its name and length, so a new one counted as emptied.
- **Fix.** A command may append to a file that was born after the checkpoint. To append is not enough, since Slurm does so to what it has emptied. There the file must also be under a minute old, or it might be an emptied copy.
- **Left.** [A file system that keeps no time of birth](../../tests/known_bugs/disks/3_resume_is_refused_after_a_renamed_log_where_files_have_no_time_of_birth/README.md).
- **Test.** `a_job_is_resumed_into_a_new_log_once_the_old_has_been_renamed` in `tests/tests/disk/checkpoints.rs`.
