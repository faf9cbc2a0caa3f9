# Handing on the result of `getpwuid` or `localtime` stopped the job

- **Found by** an independent test of threads programs.
- **Showed as** status 70, and a complaint about `regex_t`.
- **Cause.** Only the structure was copied, and not its strings.
- **Fix.** Those are copied too, also for `localtime_r` and `mktime`.
- **Test.** `all_that_a_static_result_points_to_can_be_handed_on` in `tests/tests/threads/one_process.rs`.
