# A resumed job's frozen worker was taken for another program

- **Found by** a model that paused machines of resumed jobs.
- **Showed as** status 70, since "another program has locked result.part or is writing to it".
- **Cause.** The job's processes were known by a variable that names its founder. A revived worker has its checkpoint's memory, and so the earlier command's variable.
- **Fix.** A process is also the job's if its parent has that variable and it has one of the node's memory files open. The job's origin would have been the same for two jobs that are resumed from copies of one folder.
- **Test.** `tests/privileged/restart/2_pause_ends_a_resumed_job_whose_own_worker_is_taken_for_another_program`.
