# `aio_write` stopped a threads program

- **Showed as** status 70, for libc's own thread.
- **Fix.** A transfer on a file is made at once, as in ranks.
- **Test.** `asynchronous_reads_and_writes_of_a_file_give_their_native_results` in `tests/tests/libraries.rs`.
