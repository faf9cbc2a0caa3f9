# Appending again after an overwrite repeated the whole output

- **Found by** an independent test of the standard streams.
- **Showed as** output that came twice after `> log 2>&1`, with status 0.
- **Cause.** `fdopen` set `O_APPEND` again before the spool's reader had seen it cleared, so the overwrite passed for an emptying.
- **Fix.** The program's lock ends such a log too.
- **Test.** `an_overwrite_is_made_in_a_file_that_takes_the_errors_too` in `tests/tests/command/output_file.rs`.
