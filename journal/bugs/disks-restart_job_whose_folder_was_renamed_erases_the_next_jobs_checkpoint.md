# A job with `restart` whose folder was renamed erased the next job's checkpoint

- **Found by** an independent test of `--data` and `--resume`.
- **Showed as** a refusal of `--resume`.
- **Cause.** A warden used its folder by its path.
- **Fix.** It has a `Claim`, which works by a descriptor.
- **Test.** `a_job_keeps_to_its_folders_when_another_takes_their_name` in `tests/tests/disk/checkpoints.rs`.
