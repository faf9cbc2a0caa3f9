# Checkpoints cut reads of `/dev/urandom` short, and end timed receives with `EINTR`

- **Found by** an independent test of `restart`.
- **Showed as** the title says. Under `restart` with frequent checkpoints, and no fault, `main` reads 8 MB at a time, and then waits in `recv` with `SO_RCVTIMEO`. The control takes no checkpoint.
- **Cause.** `concerns` in `crates/preload/src/restart/files.rs` shields only sleeps and changes of files from the pause signal.
- **Fix.** The signal that asks for a pause is blocked during such calls. A long timed receive therefore puts a checkpoint off, as its socket did already.
- **Test.** `checkpoints_cut_no_call_short` in `tests/tests/revival.rs`.
