# Going back skipped what a child had read of an inherited file

- **Found by** an independent test of that fix.
- **Showed as** a skipped shot, with status 0.
- **Cause.** [Untouched descriptors](restart-descriptor_that_the_script_had_saved_ended_the_job.md) that a child had moved were not logged.
- **Fix.** Their earlier offsets are, once the child has been waited for.
- **Test.** `tests/privileged/restart/3_going_back_skips_what_a_rerun_child_had_read_of_an_inherited_file`.
