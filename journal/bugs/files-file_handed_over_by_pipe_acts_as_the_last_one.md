# A `FILE` that came through a pipe acted as the one before it

- **Found by** an independent test of files and output.
- **Showed as** no lines, or writes to an unrelated file.
- **Cause.** The new stream had the old one's address, and a proxy ended only when its thread synchronised.
- **Fix.** Proxies also end when their thread tells another something, or may have been told.
- **Test.** `a_stream_has_one_state` in `tests/tests/threads/endings.rs`, story `piped`.
