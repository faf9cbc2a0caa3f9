# An overflow's flag, a short `FTELL` and one seed of `SRAND` differed

- **Found by** an independent test of Fortran.
- **Showed as** other answers than natively.
- **Cause.** Thread 0 made the update; two forms of `FTELL` had no interposer; a state of 0 stood for no seed.
- **Fix.** Each thread makes its own update, those forms are carried to `main`, and the record holds one less than the state.
- **Test.** `any_fortran_thread_can_seed_the_program_read_its_input_and_run_a_command` in `tests/tests/openmp.rs`.
