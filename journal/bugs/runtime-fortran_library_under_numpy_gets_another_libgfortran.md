# A Fortran library under NumPy was given the wheel's libgfortran

- **Found by** an independent test of Python.
- **Showed as** other numbers from a fixed seed.
- **Cause.** Every interposer called the first copy that had been loaded.
- **Fix.** The system's copy comes before a wheel's. The choice is made at the first call, so a program that has called a wheel's copy before it loads the other still keeps the wheel's.
- **Test.** `a_fortran_library_keeps_the_systems_runtime_beside_a_wheels` in `tests/tests/libraries.rs`.
