# A line was printed twice if a signal's handler forked while it was being written

- **Found by** an independent test of threads programs.
- **Showed as** a repeated line for nearly every fork.
- **Cause.** `fork` flushed the standard streams. The handler ran as the `write` of another flush returned, before libc had emptied the buffer.
- **Fix.** A `fork` in a handler flushes no stream, as natively.
- **Test.** `a_handler_that_forks_repeats_no_line` in `tests/tests/threads/signals.rs`.
