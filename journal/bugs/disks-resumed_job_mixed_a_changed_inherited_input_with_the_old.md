# A resumed job mixed a changed inherited input with the old

- **Found by** an independent test of that fix.
- **Showed as** half of each, with status 0.
- **Cause.** [Untouched descriptors](restart-descriptor_that_the_script_had_saved_ended_the_job.md) had no proof, and `pread` counted as no use.
- **Fix.** Each that can be read keeps its proof.
- **Test.** `tests/privileged/disks/2_resumed_job_mixes_an_inherited_input_that_has_changed_with_the_old`.
