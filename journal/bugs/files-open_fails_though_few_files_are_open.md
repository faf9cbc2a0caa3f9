# `open` failed with `EMFILE` though few files were open

- **Found by** an independent test of files and output.
- **Showed as** 435 failures in 1,200.
- **Cause.** A thread kept every number that it had used until it ended.
- **Fix.** It gives all but four back when it next synchronises.
- **Test.** `a_stream_has_one_state` in `tests/tests/threads/endings.rs`, story `numbers`.
