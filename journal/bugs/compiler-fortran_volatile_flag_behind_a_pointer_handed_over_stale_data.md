# A Fortran `volatile` flag that was allocatable, a pointer or a dummy argument handed over stale data

- **Found by** an independent test of the compiler wrappers.
- **Showed as** millions of points that were built on stale data, with status 0.
- **Cause.** gfortran makes the address volatile, and not the data, so the flag's store stayed plain in a file that counted as marked.
- **Fix.** [Such a file is unknown](../1811-volatile-that-compilers-hide.md), and the wrapper names the variable.
- **Test.** `a_fortran_file_is_unknown_if_gfortran_hides_a_volatile_access` in `tests/tests/compiler/accesses.rs`.
