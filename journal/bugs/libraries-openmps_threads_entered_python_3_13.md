# OpenMP's threads entered Python 3.13

- **Found by** a model that tested libraries.
- **Showed as** a crash, a false race or a wrong list, when a kernel called back.
- **Cause.** Only Python's own threads were refused. Any other joins the interpreter's list under a lock of one atomic byte, which has no trap.
- **Fix.** `PyGILState_Ensure` and `PyThreadState_New` trap in each thread's process, and stop the job with the reason ([the design](../3340-stand-ins-use-every-argument.md)).
- **Test.** `so_does_another_thread_that_enters_it_unless_that_has_initialised_it`.
- **Cost.** Such programs, among them Cython's `prange`, need Python 3.12 or earlier.
