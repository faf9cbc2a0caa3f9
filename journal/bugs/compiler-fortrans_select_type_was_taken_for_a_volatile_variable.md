# Fortran's `select type` was taken for a volatile variable

- **Found by** an independent test of the compiler wrappers.
- **Showed as** an unmarked file, with `-O0`.
- **Cause.** The end of a variable's life is written as a volatile store.
- **Fix.** That is passed over.
- **Test.** `a_fortran_file_is_unknown_if_gfortran_hides_a_volatile_access` in `tests/tests/compiler/accesses.rs`.
