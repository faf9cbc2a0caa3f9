# A long chain of tasks ended in a bare segmentation fault

- **Found by** an independent test of OpenMP.
- **Showed as** status 139, and no reason.
- **Cause.** Each task runs at once, on its maker's stack.
- **Fix.** It still does, but the job stops with the reason.
- **Test.** `a_chain_of_tasks_that_fills_the_stack_stops_the_job_with_the_reason` in `tests/tests/openmp.rs`.
