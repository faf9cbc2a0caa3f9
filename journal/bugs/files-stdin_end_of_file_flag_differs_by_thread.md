# Each thread had its own flags and pushback for `stdin`

- **Found by** an independent test of files and output.
- **Showed as** no lines after `main`'s `rewind`.
- **Cause.** That stream is never unmapped, so no fault built its proxy again.
- **Fix.** The functions that look at its flags build it.
- **Test.** `a_stream_has_one_state` in `tests/tests/threads/endings.rs`, story `input`.
