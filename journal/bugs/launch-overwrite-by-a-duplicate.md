# An overwrite by a duplicate was appended if the output's file took the errors too

- **Found by** an independent test of the standard streams.
- **Showed as** a header at the end, with status 0.
- **Cause.** Such a spool appends until the first seek, and only those on descriptor 1 were heeded.
- **Fix.** All are, in the process that has the descriptor. Until the first, each seek or positioned write there costs one `fcntl` more.
- **Test.** `an_overwrite_is_made_in_a_file_that_takes_the_errors_too` in `tests/tests/command/output_file.rs`.
