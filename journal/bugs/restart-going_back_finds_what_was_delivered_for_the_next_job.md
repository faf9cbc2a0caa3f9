# Going back found an optional input, a longer file or a fuller folder that were meant for the next job

- **Found by** an independent test of `restart`.
- **Showed as** that job's answer, with status 0.
- **Cause.** Only what was opened was recorded.
- **Fix.** The job is [shown its past](../1361-showing-the-past.md).
- **Test.** `the_past_is_shown_once_more_and_then_the_present` in `tests/tests/revival/looks.rs`.
