# A posted addition set no flag for a program that read MXCSR itself

- **Found by** a review of posted updates.
- **Showed as** `_MM_GET_EXCEPTION_STATE` finding no overflow after an `omp atomic` addition that had one.
- **Cause.** A posted update is computed later, perhaps by another thread. Posting was off only where `fetestexcept` or its like was imported.
- **Fix.** The wrapper follows each `stmxcsr` in GCC's optimised dump. If its flags can reach anything but an `ldmxcsr`, the object gets a note, and a program with that note posts nothing. So does any `stmxcsr`, `fxsave` or `xsave` in assembly or from clang, and an import of `fegetenv` or `feholdexcept`. To raise the flags in whichever thread applies the log was rejected: that thread may have made no such update.
- **Test.** `a_program_that_tests_for_exceptions_finds_them`; and `a_stack_by_atomics_takes_few_sections`, whose program flushes denormals and is still posted.
