# The folder that lockclock is installed in overrides the program's own libraries

- **Found by** an independent test of installing.
- **Showed as** the title says. Lockclock is installed as COMMAND.md says, with `make install PREFIX=~/.local` (or under `/usr/local`, or by the wheel into a conda or virtual environment). That prefix's `lib` also has an older build of a library that the program uses. The program names the right one by its RUNPATH, or the user does by `LD_LIBRARY_PATH`. No fault is needed.
- **Cause.** `Program::new` in `crates/node/src/program/mod.rs` puts the whole folder of `liblockclock.so` at the *front* of `LD_LIBRARY_PATH`. That outranks the user's own list, RUNPATH and the system's folders.
- **Fix.** A preloaded library needs no search path. For ranks, `make install` and the wheel add `lib/lockclock`, which holds nothing else. A folder that was filled by hand and has other libraries goes last in the list, where it still outranks a rank's RUNPATH.
- **Test.** `an_installed_copy_is_enough_to_build_and_run_a_program` in `tests/tests/command/install.rs`.
