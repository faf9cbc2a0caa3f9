# [Preloading](launch-installing_a_package_stopped_a_running_job.md) refused a program whose loader was named `ld.so`

- **Found by** an independent test of that fix.
- **Showed as** "its loader is not glibc's".
- **Cause.** The name had to begin with `ld-`.
- **Fix.** Only musl's is refused.
- **Test.** `a_library_inherits_the_rpath_of_the_one_that_needs_it_whatever_the_loader_is_called` in `tests/tests/libraries.rs`.
