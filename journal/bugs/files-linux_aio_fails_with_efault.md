# Linux's asynchronous I/O on a shared buffer ended with `EFAULT`

- **Found by** an independent test of files and mappings.
- **Showed as** a failed write, and no stop.
- **Cause.** The buffer lies behind two pointers, and the error comes in the event.
- **Fix.** Such an event stops the job, with the reason. io_uring is not covered.
- **Test.** `asynchronous_io_that_cannot_reach_its_buffer_stops_the_job` in `tests/tests/threads/endings.rs`.
