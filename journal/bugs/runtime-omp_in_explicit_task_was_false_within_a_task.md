# `omp_in_explicit_task` was false within a task

- **Cause.** It was not exported, so the call went to libgomp, which knows of no task.
- **Fix.** It is exported, for C and Fortran.
- **Test.** `a_task_knows_that_it_is_explicit` in `tests/tests/openmp.rs`.
