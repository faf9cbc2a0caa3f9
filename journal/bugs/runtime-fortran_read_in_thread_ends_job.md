# A thread's `READ` of unit 5 ended the job

- **Found by** an independent test of Fortran.
- **Showed as** "the runtime itself touched shared memory".
- **Cause.** libgfortran loaded the executable's copy of `stdin` in a deputy, which may not fault.
- **Fix.** It is bound to libc's own variable.
- **Test.** `any_fortran_thread_can_seed_the_program_read_its_input_and_run_a_command` in `tests/tests/openmp.rs`.
