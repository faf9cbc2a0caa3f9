# One machine's full disk ended a job under `restart`

- **Found by** an independent test of `--data` and `--resume`.
- **Showed as** status 70 at the next checkpoint, and at each `--resume`, though the other machines had every part.
- **Cause.** Any error in writing a folder stopped the job.
- **Fix.** That warden tells the others, and falls silent until the job has gone on without it. The job stops only if too many do ([1860](../1860-a-machine-that-cannot-write.md)).
- **Test.** `a_job_goes_on_without_a_machine_that_cannot_write_its_folder_and_is_resumed_without_it` in `tests/tests/disk/checkpoints.rs`, and the one after it.
