# A `posix_spawnp` that closed all descriptors stopped the job

- **Found by** an independent test of common programs.
- **Showed as** a panic, and status 70.
- **Cause.** libc's child read `PATH` in shared memory, and faulted.
- **Fix.** The parent searches, unless the child changes its directory and a relative folder comes first. A private environment did not do, since the executable's `environ` is itself shared.
- **Test.** `a_child_that_has_closed_all_descriptors_can_search_the_path` in `tests/tests/libraries.rs`.
