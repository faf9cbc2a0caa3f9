# A job started afresh while the machine with its checkpoint was down

- **Found by** a model that tested the disks.
- **Showed as** a second run over the first one's files.
- **Cause.** Only the voters were asked.
- **Fix.** The census of [3200](../3200-starting-afresh.md).
- **Test.** `privileged/disks/3_resume_if_any_starts_afresh_if_the_machine_with_the_checkpoint_is_down`, and the planted bug `UnheardDiskTakenForEmpty`.
- **Cost.** A new job with `--resume=if-any` does not begin while a machine of its list is down.
