# A job that named no mode waited for a stalled reader at each piece of its output

- **Showed as** a command that still ran 40 s after its program's handler had exited. Under `stop` it ended at once.
- **Cause.** The command waited 2 s for the reader before it kept each piece of 64 KB, and a `main` that prints fast is tens of megabytes ahead. The test printed from another thread, which is never far ahead.
- **Fix.** Once the reader has stalled, up to 256 MB are kept without a wait.
- **Test.** `a_handler_that_exits_does_not_wait_for_the_reader_of_the_output`.
