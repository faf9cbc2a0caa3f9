# `CALL SYSTEM` in a thread did not flush the program's units

- **Found by** an independent test of Fortran.
- **Showed as** a child that copied an empty file.
- **Cause.** The thread's own library flushed, and has no units.
- **Fix.** `main`'s is asked to first.
- **Test.** `any_fortran_thread_can_seed_the_program_read_its_input_and_run_a_command` in `tests/tests/openmp.rs`.
