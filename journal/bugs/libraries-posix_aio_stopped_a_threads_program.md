# `aio_write` stopped a threads program

- **Found by** an independent test of common libraries.
- **Showed as** status 70.
- **Cause.** libc serves it by a thread of its own.
- **Fix.** A transfer on a file is made at once, as in ranks. One on a pipe or socket still stops the job.
- **Test.** `asynchronous_reads_and_writes_of_a_file_give_their_native_results` in `tests/tests/libraries.rs`.
