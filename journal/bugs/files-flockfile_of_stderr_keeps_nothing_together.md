# `flockfile(stderr)` kept nothing together

- **Found by** an independent test of files and output.
- **Showed as** the lines of different reports alternating.
- **Cause.** Only calls on `stdout` were counted.
- **Fix.** Both streams' are.
- **Test.** `a_fortran_statement_and_a_locked_report_on_standard_error_stay_whole` in `tests/tests/threads/endings.rs`.
