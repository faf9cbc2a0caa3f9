# A Fortran `volatile` that another file had declared, or that a `READ` stored to, stayed plain

- **Found by** reading the wrapper.
- **Showed as** a marked file with a plain store to a flag.
- **Cause.** The wrapper asked gfortran for its symbols only if the source itself had the word `volatile`. It missed an included file, a macro and a module's text.
- **Fix.** It always asks. If gfortran fails at that, the file is unknown: version 12 does for 7 of the 2,390 programs of its own tests that we tried, 6 of them for `omp cancel`.
- **Test.** `a_hidden_volatile_is_found_if_another_file_has_declared_it` and `a_fortran_file_is_unknown_if_gfortran_hides_a_volatile_access`, in `tests/tests/compiler/accesses.rs`.
