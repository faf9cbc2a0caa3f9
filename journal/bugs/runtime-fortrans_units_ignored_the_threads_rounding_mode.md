# Fortran's units ignored the thread's rounding mode

- **Found by** a model that tested the runtime.
- **Showed as** 0.3 for 0.26 rounded down, a lost underflow flag, and `IERRNO` of 0 after a failed `OPEN`.
- **Cause.** A deputy makes the statement, with its own floating-point state and `errno`.
- **Fix.** Each request carries the modes, and each answer the flags and `errno` (`fortran/numerics.rs`). An exception that the thread has unmasked sets its flag, and does not trap.
- **Test.** `a_threads_fortran_unit_has_its_rounding_mode_flags_and_errno`.
- **Cost.** About 20 bytes more in each request.
