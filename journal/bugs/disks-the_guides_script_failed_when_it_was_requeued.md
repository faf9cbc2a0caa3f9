# The guide's script failed when it was requeued

- **Found by** a model that tested the disks.
- **Showed as** FAILED with 70, and an emptied log.
- **Cause.** It lacked `--open-mode=append`.
- **Fix.** It has that.
- **Test.** `privileged/disks/1_guides_slurm_script_fails_when_it_is_requeued`, which takes it from the guide, through a requeue and a time limit.
