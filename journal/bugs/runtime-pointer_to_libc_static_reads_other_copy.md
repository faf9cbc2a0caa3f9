# Strings that libc had returned were empty in another thread

- **Found by** an independent test of threads programs.
- **Showed as** empty results of `ecvt` and `l64a`.
- **Cause.** They lie in libc's private data.
- **Fix.** Twelve more functions give copies in the shared heap. Rarer ones, such as `getservbyname`, still do not.
- **Test.** `all_that_a_static_result_points_to_can_be_handed_on` in `tests/tests/threads/one_process.rs`.
