# After `close(0); dup(file)` in a thread, the standard input seems empty

- **Found by** an independent test of files and standard streams.
- **Showed as** the title says. Default options, no fault. A thread redirects the input by `close(0)` and `dup` or `pipe`, and sums it. It prints 0, with status 0 and no word. In the control `main` does it.
- **Cause.** `forward::if_foreign` stops the job for a vacancy at 1 or 2, but lets `dup` give a leased number if the vacancy is 0. Only `open` and `fopen` fill one. Descriptor 0 stays closed, and reads fail with `EBADF`.
- **Fix.** `dup` hands the file to `main`, if that is on the same machine. Any other new descriptor stays with its thread, and a later read of the closed input stops the job.
- **Test.** `a_thread_may_close_and_redirect_the_standard_streams` in `tests/tests/threads/endings.rs`. And `a_descriptor_that_cannot_get_to_where_it_is_used_stops_the_job`.
