# `setvbuf` dropped the program's buffer, so records that threads appended to one file were torn

- **Found by** an independent test of files.
- **Showed as** 6,000 of 8,000 lines cut or out of place, with status 0.
- **Cause.** A buffer in shared memory was replaced by null, and glibc then takes one of 4 KB.
- **Fix.** libc gets a private buffer of the same size, in the process that has the stream.
- **Test.** `a_stream_has_the_buffer_that_setvbuf_gives_it` in `tests/tests/threads/buffers.rs`.
