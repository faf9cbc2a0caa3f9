# `posix_spawnp` gave up at a script whose interpreter was gone

- **Found by** an independent test of its search.
- **Showed as** `ENOENT`, where libc tries the next folder.
- **Cause.** Only the first executable file was tried.
- **Fix.** Each is, in turn.
- **Test.** `a_child_that_has_closed_all_descriptors_can_search_the_path` in `tests/tests/libraries.rs`.
