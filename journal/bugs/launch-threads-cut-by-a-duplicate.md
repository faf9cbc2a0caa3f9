# A thread's cut of an appended output by a duplicate repeated it

- **Found by** an independent test of the standard streams.
- **Showed as** zeroes and the output again, with status 0.
- **Cause.** The descriptor was looked for in the caller's process, and not in its owner's.
- **Fix.** The owner is asked, and the job stops as for `main`. A child's cut is still a known bug.
- **Test.** `a_threads_cut_of_a_log_by_a_duplicate_stops_the_job` in `tests/tests/command/output_file.rs`.
