# Once any thread but `main` has called `printf`, a job under `restart` never takes a checkpoint again

- **Found by** an independent test of the fixes to `restart`.
- **Showed as** the title says. A thread prints a line. So does its `fstat` or `openat` of a descriptor that another has opened, or a Fortran statement on a file. SIGTERM then stops the job "at checkpoint 0", and a machine's death sends it back to its start.
- **Cause.** That of `1_no_checkpoint_after_a_thread_has_used_a_fortran_unit_or_openat`. libc's `fstat` is a `newfstatat` with an empty name, so `tell_before` in `crates/preload/src/trap/place.rs` has the deputy call `unshare(CLONE_FS)`. That is trapped, and `crates/preload/src/restart/effects.rs` takes it for `Kind::Confining`.
- **Fix.** Two fixes for 0.3.1 had met, and no release had the bug. A deputy's `unshare` is not taken for the program's.
- **Test.** `checkpoints_go_on_after_a_thread_has_used_mains_files` in `tests/tests/revival.rs`.
