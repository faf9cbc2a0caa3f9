# Cutting an output that is appended to repeated it

- **Found by** an independent test of the standard streams under `restart`.
- **Showed as** the whole output twice, in part as zeroes.
- **Cause.** Any shortening of such a spool passed for a child's `>/dev/stdout`.
- **Fix.** The program's `ftruncate` stops the job before it is made, by a duplicate too, which the first fix had missed. Others may have appended to the real file, so it cannot be passed on.
- **Test.** `cutting_an_output_that_is_appended_to_stops_the_job` in `tests/tests/command/standard_files.rs`.
