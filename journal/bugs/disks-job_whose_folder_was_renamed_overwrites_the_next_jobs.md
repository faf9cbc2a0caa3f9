# A job whose folder was renamed overwrote the next job's

- **Found by** an independent test of `--data` and `--resume`.
- **Showed as** `--resume` finding the old job's value where the new one had saved its own.
- **Cause.** The folder was locked by its inode, and used by its path.
- **Fix.** `Claim` reaches every file through the locked descriptor, for nodes and wardens alike.
- **Test.** `a_job_keeps_to_its_folders_when_another_takes_their_name` in `tests/tests/disk/refusals.rs`.
