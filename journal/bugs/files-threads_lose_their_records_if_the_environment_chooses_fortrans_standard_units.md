# Threads lost their records if the environment chose Fortran's standard units

- **Found by** reading the code, and then a program that showed it.
- **Showed as** a `fort.6` without the other threads' lines, under `GFORTRAN_STDOUT_UNIT=8`.
- **Cause.** Units 6 and 0 always stayed in their thread. As ordinary files, each thread opened them anew.
- **Fix.** The standard units are read from the environment, as libgfortran reads them (`standard_units` in `fortran/mod.rs`).
- **Test.** `the_environment_may_choose_fortrans_standard_units` in `tests/tests/threads/files.rs`.
