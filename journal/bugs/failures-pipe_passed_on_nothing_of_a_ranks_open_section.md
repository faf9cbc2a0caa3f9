# A pipe passed on nothing that was in a rank's open section

- **Found by** a case.
- **Showed as** an old word after a read from the pipe, with status 0.
- **Cause.** Such a hand-over published around the open sections.
- **Fix.** It acts as a post does.
- **Test.** `tests/privileged/failures/3_pipe_passes_on_nothing_that_is_in_a_ranks_open_section`.
