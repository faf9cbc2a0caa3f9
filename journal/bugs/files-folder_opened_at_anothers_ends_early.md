# A `DIR` that was made from another thread's descriptor ended with its maker

- **Found by** an independent test of files and output.
- **Showed as** 0 of 52 entries.
- **Cause.** Its process had no descriptor of its own, so it did not stay.
- **Fix.** `fdopendir` is done where the descriptor is.
- **Test.** `a_stream_has_one_state` in `tests/tests/threads/endings.rs`, story `folder`.
