# A rank that hung up a named pipe by `dup2`, `close_range` or its exit handed over stale data

- **Showed as** an old word at the rank that read the pipe's end, with status 0.
- **Cause.** Only `close` and `shutdown` declared the hang-up of a pipe that was open both ways.
- **Fix.** Every open pipe is hung up in the end, so its opening declares that. Those that a rank has opened before it joins are declared with its first region.
- **Test.** `so_does_one_that_is_only_hung_up_by_dup2_or_an_exit` in `tests/tests/ranks/channels.rs`.
