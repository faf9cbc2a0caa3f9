# Several ranks could not seek in their output's file, and nobody was told

- **Found by** an independent test of the operator's tools.
- **Showed as** a header that stayed empty, or that `rewind` left at the end of the file, with status 0.
- **Cause.** They write to a socket, which keeps their lines whole.
- **Fix.** A rank borrows the file from the command for each such call. Where it cannot, a seek stops the job ([2310](../2310-lending-the-outputs-file.md)). There `fstat` still finds a socket, as a child does everywhere.
- **Test.** `so_may_several_ranks` and `a_ranks_seek_that_cannot_be_made_stops_the_job` in `tests/tests/command/output_file.rs`.
