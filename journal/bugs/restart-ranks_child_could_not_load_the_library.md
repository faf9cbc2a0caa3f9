# Under `restart`, a rank's child could not load lockclock's library

- **Found by** an independent test of `restart`.
- **Showed as** "cannot open shared object file" in a Python rank's helper, which imported the rank's script.
- **Cause.** The library is preloaded by its path there, so its folder was left out of `LD_LIBRARY_PATH`. Children do not inherit that preloading.
- **Fix.** Ranks get the folder in every mode.
- **Test.** `a_ranks_child_finds_the_library` in `tests/tests/restart.rs`.
