# A thread's `ungetc` or `getwchar` on `stdin` lost input

- **Found by** an independent test of files and output.
- **Showed as** a byte that `main` never got, or `WEOF` with the input nearly unread.
- **Cause.** `ungetc` built no proxy, and a deputy's read made `main`'s stream one of bytes.
- **Fix.** `ungetc` builds it, and a read for wide characters leaves the stream undecided.
- **Test.** `a_stream_has_one_state` in `tests/tests/threads/endings.rs`, stories `input` and `wide-input`.
