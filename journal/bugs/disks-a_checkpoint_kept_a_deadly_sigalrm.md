# A checkpoint kept a deadly SIGALRM

- **Found by** a model that tested the disks.
- **Showed as** a resumed job that died at once of the signal that had killed the first.
- **Cause.** A pending SIGALRM was always kept as an expired timer's.
- **Fix.** It puts the checkpoint off if its action is the default and its timer is not set.
- **Test.** `privileged/disks/3_checkpoint_keeps_a_sigalrm_that_kills_the_resumed_job_too`.
