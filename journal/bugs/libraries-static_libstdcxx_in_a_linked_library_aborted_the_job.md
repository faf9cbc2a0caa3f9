# A linked library with its own libstdc++ aborted the job

- **Found by** an independent test of common programs.
- **Showed as** "free(): invalid pointer" before `main`.
- **Cause.** Its standard facets' ids lie in shared memory, so they were dealt numbers beyond its static table.
- **Fix.** Such a copy has a shared counter of its own, and is left to that.
- **Test.** `a_linked_library_may_have_its_own_cpp_runtime` in `tests/tests/libraries.rs`.
