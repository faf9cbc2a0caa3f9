# `/dev/fd/N` did not name the program's descriptor in another thread

- **Found by** an independent test of files and output.
- **Showed as** `ENOENT` from `fopen` and `linkat`.
- **Cause.** The path was resolved in the caller's process.
- **Fix.** A call whose first path is such a name, or `/dev/stdin`, is carried to the descriptor's owner.
- **Test.** `a_stream_has_one_state` in `tests/tests/threads/endings.rs`, stories `named-descriptor` and `named-input`.
