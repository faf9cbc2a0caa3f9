# A longer `ld.so.cache` still stopped a job whose library has a space in its path, or inherits an `RPATH`

- **Found by** independent tests of [the first fix](launch-installing_a_package_stopped_a_running_job.md).
- **Showed as** status 70, and "at another address than main has", after a package was installed.
- **Cause.** Such libraries cannot be preloaded, so the loader maps them and all that follow after its cache.
- **Fix.** A new thread's cache takes as much room as `main`'s did, and is read from elsewhere ([2160](../2160-steering-a-new-threads-loader.md)).
- **Test.** `the_loaders_cache_moves_no_library_that_cannot_be_preloaded` in `tests/tests/libraries.rs`.
