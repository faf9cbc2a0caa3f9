# A finished job did not make again what its child had written

- **Found by** a model that tested the disks.
- **Showed as** status 0 and no image under `--rerun-children`.
- **Cause.** Only the program's own outputs were compared.
- **Fix.** A watched child that has written is a doubt, so `--resume=if-any` runs such a job anew each time ([3204](../3204-premises-that-were-missed.md)).
- **Test.** `tests/privileged/disks/2_finished_job_does_not_make_again_what_its_child_had_written`.
