# libc's count of errors, its place in the list of users, and the step of `erand48` were each thread's own

- **Found by** an independent test of threads programs.
- **Showed as** an `error_message_count` of 0 after two errors, and the first user twice.
- **Cause.** They are libc's private globals.
- **Fix.** The count is a setting, to which threads add. The job counts the users and groups that have been read, and a thread skips to that place. `lcong48` is a registration.
- **Cost.** Each `getpwent` or `getgrent` takes a lock of the job's once there are threads.
- **Test.** `the_errors_of_all_threads_are_counted`, `threads_take_turns_at_the_lists_of_users_and_groups` and `the_step_of_lcong48_holds_for_a_state_of_any_threads_own` in `tests/tests/threads/libcs_state.rs`.
