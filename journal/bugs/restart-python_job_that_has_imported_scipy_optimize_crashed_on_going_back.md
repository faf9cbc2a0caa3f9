# A Python job that had imported `scipy.optimize` crashed on going back

- **Found by** an independent test of restarts with numerical libraries.
- **Showed as** "the main thread on node 0 was killed by signal 11" at any restart or `--resume`.
- **Cause.** The runtime reached its thread-local variables by `__tls_get_addr`. After more than 14 libraries with such data had been loaded, that grew the thread's vector of modules with the loader's `malloc`.
  In the copy this led through the executable's stub to a shared page, which could not yet be fetched. Any of the runtime's handlers could enter `malloc` or `free` in the same way after a `dlopen`.
- **Fix.** The library binds `__tls_get_addr` to a function of its own, which adds a fixed distance to the thread's record (`base/image/static_tls.rs`). The loader's allocator also bypasses the stubs.
  A link-time initial-exec model lost: stable Rust lacks it, and the library's 1.8 kB would not fit in the room that glibc keeps for `dlopen`.
- **Test.** `an_executable_with_stubs_goes_back_after_loading_many_libraries_with_thread_local_data` in `tests/tests/revival/pauses.rs`.
