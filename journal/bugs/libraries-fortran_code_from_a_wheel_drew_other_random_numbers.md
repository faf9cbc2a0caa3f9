# Fortran code from a wheel drew other random numbers from its seed

- **Found by** an independent test of libraries.
- **Showed as** 0.238 where the native run drew 0.471, with status 0.
- **Cause.** All callers were sent to one copy of libgfortran, which was the old one of NumPy's OpenBLAS.
- **Fix.** Each call goes to the copy that the loader would have bound its file to, and a thread's statement names that copy to `main`.
- **Test.** `each_wheel_has_its_own_fortran_runtime` in `tests/tests/libraries.rs`.
