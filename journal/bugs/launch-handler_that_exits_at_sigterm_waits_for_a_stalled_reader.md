# A handler that exited at SIGTERM waited for a stalled reader

- **Found by** an independent test of the passing on of signals.
- **Showed as** a job that stayed until it was killed.
- **Cause.** The command waited to hand on output that the program had been told was written, and that natively could not have been.
- **Fix.** Once a signal has asked for an end, the pipes are widened, up to 1 MB, so that the kernel keeps that output. To drop it would have lost lines that the program counts as printed.
- **Test.** `a_handler_that_exits_does_not_wait_for_the_reader_of_the_output` in `tests/tests/command/ending_signals.rs`.
