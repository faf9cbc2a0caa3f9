# A lock on a directory is silently lost in a restart

- **Found by** an independent test of `restart`.
- **Showed as** the title says. The program takes `flock` on a directory, as in keeping a second run out of its working folder. A checkpoint is taken, and the job goes back to it.
- **Cause.** `Descriptors::capture` in `crates/preload/src/process/checkpoint/descriptors.rs` asks `is_locked` only of regular files.
- **Fix.** A locked directory puts checkpoints off, as a locked file does.
- **Test.** `a_lock_on_a_directory_puts_checkpoints_off` in `tests/tests/revival.rs`.
