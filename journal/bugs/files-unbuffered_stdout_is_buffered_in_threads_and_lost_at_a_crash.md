# An unbuffered `stdout` was buffered in threads

- **Found by** an independent test of ordinary programs.
- **Showed as** an unfinished line that a crash lost, or that a child's output overtook.
- **Cause.** A new thread was told only whether lines were sent at once, and then buffered by lines.
- **Fix.** It is told the mode. The runtime holds the unfinished line in libc's place, and sends it at a crash or before a child starts.
- **Test.** `the_buffering_of_standard_output_is_the_whole_programs` in `tests/tests/threads/endings.rs`.
