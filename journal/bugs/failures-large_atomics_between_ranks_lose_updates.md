# Between ranks, an `_Atomic` struct loses updates

- **Found by** an independent test of the C interface for ranks.
- **Showed as** a short count with status 0, from three ranks that each compared and exchanged a struct of 24 bytes.
- **Cause.** In a rank, the stand-ins for libatomic took the process's own lock.
- **Fix.** For an object in a region they take a lock of the job's, as an atomic instruction does. `omp atomic` on a `long double` is still a known bug.
- **Test.** `nor_do_those_that_are_too_large_for_an_instruction` in `tests/tests/ranks.rs`.
