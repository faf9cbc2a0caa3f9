# A Fortran `STOP` while another thread printed stood for 10 s and failed the job

- **Found by** an independent test of files and output.
- **Showed as** status 70 and a false reason.
- **Cause.** That thread held unit 6 and waited for `main`, which had gone, while its process tried to flush the unit.
- **Fix.** In [the one ending](../721-one-ending.md) `main` goes last, and only its units are closed.
- **Test.** `a_fortran_stop_in_any_thread_closes_every_unit` in `tests/tests/threads/endings.rs`.
