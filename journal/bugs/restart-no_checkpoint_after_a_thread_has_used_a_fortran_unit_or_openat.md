# Once a thread has written to a Fortran unit, or called `openat` on another's directory, the job never takes a checkpoint again

- **Found by** an independent test of the fixes to `restart`.
- **Showed as** the title says. Under `--on-failure restart`, a Fortran thread makes any statement on a unit other than the standard ones. In C, a thread calls `openat` on a directory that `main` has opened. SIGTERM then stops the job "at checkpoint 0", and a machine's death sends it back to its start.
- **Cause.** Two fixes meet. `take` in `crates/preload/src/trap/place.rs` gives a deputy its own directory by `libc::unshare(CLONE_FS)`. A deputy's calls are trapped, and `crates/preload/src/restart/effects.rs` takes every `unshare` for `Kind::Confining`, which sets `IS_CONFINED` for good.
- **Fix.** Two fixes for 0.3.1 had met, and no release had the bug. A deputy's `unshare` is not taken for the program's.
- **Test.** `checkpoints_go_on_after_a_thread_has_used_mains_files` in `tests/tests/revival.rs`.
