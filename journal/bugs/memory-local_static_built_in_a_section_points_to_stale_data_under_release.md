# A local static that was built in a section pointed to stale data

- **Found by** an independent test of the memory model.
- **Showed as** settings of 0 x 0 for 640 x 480, read through a finished static.
- **Cause.** `__cxa_guard_release` published only if no other lock was held, for a reason that holds only in a job that outlives its workers.
- **Fix.** It publishes in every other job.
- **Test.** `a_local_static_that_is_built_in_a_section_passes_on_what_came_before_it` in `tests/tests/threads/memory.rs`.
