# A finished job kept its answer after an input was removed

- **Found by** a model that tested the disks.
- **Showed as** status 0 beside the old result.
- **Cause.** An input that was gone counted as unchanged, which suits only a stopped job.
- **Fix.** For a finished job one that cannot be read has changed, unless the job itself has taken it away ([3204](../3204-premises-that-were-missed.md)).
- **Test.** `tests/privileged/disks/2_finished_job_keeps_its_answer_after_an_input_is_removed`.
