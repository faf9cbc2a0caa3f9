# A flushed message with no newline was lost in a crash

- **Found by** an independent test of files and output.
- **Showed as** only the signal's name.
- **Cause.** An unfinished line is held back to keep it whole, and only `exit` sent it.
- **Fix.** A fatal signal goes through [the one ending](../721-one-ending.md) too.
- **Test.** `every_ending_leaves_the_writes_and_the_flushed_output_that_had_returned` in `tests/tests/threads/endings.rs`, story `unfinished`.
