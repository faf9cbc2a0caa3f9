# A seed that a thread had put did not reach the others

- **Found by** an independent test of Fortran.
- **Showed as** other numbers in each run.
- **Cause.** Streams are split from `main`'s library, which never heard of it.
- **Fix.** The thread's deputy puts the same seed there.
- **Test.** `any_fortran_thread_can_seed_the_program_read_its_input_and_run_a_command` in `tests/tests/openmp.rs`.
