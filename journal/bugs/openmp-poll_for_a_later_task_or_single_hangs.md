# A poll for a later task or `single` never ended

- **Found by** independent tests of OpenMP and of the runtime.
- **Showed as** a job that hung without a word.
- **Cause.** A task runs at once, and thread 0 runs every `single`.
- **Fix.** A marked poll now stops the job with that reason, once all threads have stood still for ten seconds ([2181](../2181-polls-in-threads-programs.md)).
- **Test.** `a_poll_for_a_later_task_or_single_stops_the_job` and `a_long_wait_there_that_ends_by_itself_does_not` in `tests/tests/openmp.rs`.
