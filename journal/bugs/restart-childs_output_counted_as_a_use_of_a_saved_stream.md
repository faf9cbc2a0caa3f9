# A child's output counted as a use of the stream that the script had saved

- **Found by** an independent test of that fix.
- **Showed as** status 70 at the first failure.
- **Cause.** [Untouched descriptors](restart-descriptor_that_the_script_had_saved_ended_the_job.md) counted as used if they moved while a child ran.
- **Fix.** Not one to which the command or its script prints.
- **Test.** `tests/privileged/restart/2_failure_ends_a_job_whose_child_has_printed_to_a_stream_that_the_script_had_saved`.
