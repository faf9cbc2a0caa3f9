# A failure ended a job whose threads rewrote one progress file

- **Found by** a program that opens one file with `"w"` after each shot, with no lock.
- **Showed as** status 70 and "another program has written to" it, though there was none.
- **Cause.** The calls had raced in more ways than a sum may forgive. And a burst's end did not tell a length that a cut had since taken away.
- **Fix.** [Short calls are judged byte by byte](../2570-threads-that-rewrite-a-short-file.md).
- **Test.** `tests/tests/revival/progress_files.rs` and `crates/sim/tests/scripted/tallies.rs`.
