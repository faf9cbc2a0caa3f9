# A used `--data` was not refused if the hosts came in another order

- **Found by** an independent test of the operator's tools.
- **Showed as** two jobs' folders on each disk, of which `--resume` took the earlier.
- **Cause.** Each machine looked only in the folder with its present number.
- **Fix.** A new job under `restart` looks in all that it can see. The folders of ranks without `restart` are still checked only by number.
- **Test.** `a_used_folder_is_refused_under_whatever_number` in `tests/tests/disk/checkpoints.rs`.
