# With `--host-index`, a first machine that alone lacked `--resume` showed output twice

- **Found by** an independent test of the command.
- **Showed as** a job that went on from the others' folders, and showed its last checkpoint's output again without a word.
- **Cause.** The count of bytes shown is on the disk of the machine that showed them, and the warning comes from one that resumes. That machine had not read its disk, and took the job for new.
- **Fix.** A founder without `--resume` refuses an earlier job's checkpoint, before anything is changed. A machine that comes back to a running job needs no option, as before.
- **Test.** `a_job_is_not_resumed_if_the_first_machines_command_lacks_the_option` in `tests/tests/disk/checkpoints.rs`.
