# Ranks still run with different builds of a library, if they find it at different paths

- **Found by** an independent test of ranks.
- **Showed as** the title says. Two ranks load `libmodel.so` from different folders, as where one machine has an old build in `/usr/local/lib`. The sum mixes both builds, with status 0. In the control both folders have the same build.
- **Cause.** `compare_libraries` in `crates/preload/src/rank.rs` gives the registry the whole path as the name, so the two are never compared.
- **Fix.** A library that the program needs is compared by the name under which it is needed. One that a rank loads by itself is still known by its path.
- **Test.** `ranks_that_find_different_builds_of_a_library_in_different_folders_are_stopped` in `tests/tests/ranks.rs`.
