# [Preloading](launch-installing_a_package_stopped_a_running_job.md) lost the `RPATH` that a library inherits

- **Found by** an independent test of that fix.
- **Showed as** a failed `dlopen`, or a program that did not start.
- **Cause.** The loader takes the executable for the one that needs each preloaded library.
- **Fix.** The list ends before the first library that inherits one. The loader's cache could [still move those that follow](launch-loaders_cache_moved_libraries_that_cannot_be_preloaded.md).
- **Test.** `a_library_inherits_the_rpath_of_the_one_that_needs_it_whatever_the_loader_is_called` in `tests/tests/libraries.rs`.
