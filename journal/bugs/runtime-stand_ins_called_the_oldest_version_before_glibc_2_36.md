# Before glibc 2.36, stand-ins called the oldest version of a function

- **Found by** running the tests of threads on glibc 2.34.
- **Showed as** `realpath` with a null buffer giving null, with status 0.
- **Cause.** There `dlsym(RTLD_NEXT)` ignores which version is the default. Only the condition variables and `timer_create` were asked for by version.
- **Fix.** `interpose/successors.rs` lists every function that has two.
- **Test.** `gets_the_newer_of_two_functions` in `tests/tests/systems.rs`.
