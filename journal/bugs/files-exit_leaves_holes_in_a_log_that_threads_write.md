# `exit` dropped lines from a log that other threads were writing

- **Found by** an independent test of the fixes of files and output.
- **Showed as** a line missing from the middle, with status 0. It came with the one ending.
- **Cause.** The exiting thread flushed without the stream's lock, while deputies still wrote there.
- **Fix.** It flushes its files once the others have halted, and every last flush takes the lock if it can.
- **Test.** `exit_neither_repeats_nor_tears_the_lines_that_threads_are_still_writing` in `tests/tests/threads/endings.rs`.
