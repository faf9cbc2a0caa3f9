# A job wrote its checkpoints into folders that another user had made

- **Found by** an independent test of `--data` and `--resume`.
- **Showed as** that user reading the job's environment.
- **Cause.** Only a folder that the job made itself had its mode set, and nothing looked at the owner.
- **Fix.** `Claim` refuses another user's folder, and makes each file anew with mode 600.
- **Test.** `tests/privileged/disks/2_other_user_reads_checkpoints_from_a_folder_that_it_made_first`, which needs root.
