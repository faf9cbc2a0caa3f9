# Reductions were short in a program without an unwind index

- **Found by** an independent test of OpenMP.
- **Showed as** a sum of 50,000 for 80,000.
- **Cause.** All its code was one gap, which `_start`'s `hlt` or the constants behind it made doubtful.
- **Fix.** Doubtful gaps are decoded piece by piece, and code ends with `_fini`.
- **Test.** `reductions_are_found_however_the_program_was_linked` in `tests/tests/openmp.rs`.
