# A second `--resume` ran on a running job's folders

- **Found by** an independent test of `--data` and `--resume`.
- **Showed as** two jobs that ended with 0, and a result with 318 lines for 200.
- **Cause.** A warden took no lock on its folder.
- **Fix.** It has a `Claim`, as a node has.
- **Test.** `a_running_jobs_folders_are_not_resumed` in `tests/tests/disk/checkpoints.rs`.
