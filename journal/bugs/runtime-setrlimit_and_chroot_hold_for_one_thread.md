# `chroot`, `setrlimit` and the default size of a stack held for one thread

- **Found by** an independent test of threads programs.
- **Showed as** a thread outside the new root, or beyond the limit.
- **Cause.** None was among the settings.
- **Fix.** Limits and the default size are. A thread after `chroot` stops the job.
- **Test.** `a_program_that_has_changed_its_root_starts_no_thread_outside` and `threads_have_the_programs_limits_and_default_attributes` in `tests/tests/threads/one_process.rs`.
