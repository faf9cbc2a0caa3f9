# Ranks ran with different builds of a library

- **Found by** an independent test of ranks.
- **Showed as** a wrong sum, with no word.
- **Cause.** Only the program's own file was compared.
- **Fix.** Before its first region a rank in C tells the registry the build of each library, but for the languages' runtimes. A difference stops it.
- **Test.** `ranks_with_different_builds_of_a_library_are_stopped` in `tests/tests/ranks.rs`.
