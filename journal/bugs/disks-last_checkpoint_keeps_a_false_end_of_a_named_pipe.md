# The last checkpoint kept the end of a named pipe whose writer SIGTERM had killed

- **Found by** looking for the mistake of [860](../860-what-sigterm-has-caused.md) elsewhere.
- **Showed as** a job that had read a part of `<(...)`, closed it, and said that it could be resumed.
- **Cause.** An open pipe puts checkpoints off, but nothing did once it was closed.
- **Fix.** A read that finds such a pipe's end counts as a child's failure. The job cannot go back over the opening, so it says that it cannot be resumed.
- **Test.** `nor_is_the_end_of_a_named_pipe_saved` in `tests/tests/disk/checkpoints.rs`.
