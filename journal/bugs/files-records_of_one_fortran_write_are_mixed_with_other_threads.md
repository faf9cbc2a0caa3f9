# The lines of one Fortran `WRITE` were mixed with other threads'

- **Found by** an independent test of files and output.
- **Showed as** tables whose rows alternated, with status 0.
- **Cause.** libgfortran writes each record by itself, and each thread has its own lock for unit 6.
- **Fix.** A statement on unit 6 or 0 counts as one call, whose parts are sent together.
- **Test.** `a_fortran_statement_and_a_locked_report_on_standard_error_stay_whole` in `tests/tests/threads/endings.rs`.
