# A finished job kept its answer after its library was rebuilt

- **Found by** a model that tested the disks.
- **Showed as** status 0 beside the old result.
- **Cause.** Only a checkpoint's mappings knew of the libraries, and a finished job has none.
- **Fix.** The hashes of the user's own libraries are among the premises ([3204](../3204-premises-that-were-missed.md)).
- **Test.** `tests/privileged/disks/2_finished_job_keeps_its_answer_after_its_library_is_rebuilt`.
