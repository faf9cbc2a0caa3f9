# [Listing a Fortran file's symbols](compiler-fortran_volatile_that_another_file_declared_stayed_plain.md) emptied the notes of `--coverage`

- **Found by** an independent test of that fix.
- **Showed as** `.gcno` and `.su` files with no function.
- **Cause.** The second run made them anew.
- **Fix.** It comes first.
- **Test.** `the_search_for_those_leaves_the_compilers_other_outputs_whole` in `tests/tests/compiler/accesses.rs`.
