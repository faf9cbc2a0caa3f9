# The last checkpoint keeps a child's death by SIGTERM, if the thread that waited for it has ended

- **Found by** an independent test of `--data` and `--resume`.
- **Showed as** the title says. A short-lived thread, as of `std::async`, runs a command with `system`. SIGTERM reaches every process, as Slurm's does. The thread notes the failure and returns. The job is resumed. - **Seen:** "stopped at checkpoint 1"; the resumed job prints "1 conversions failed", never makes `shot-0`, and exits with 0.
- **Cause.** `CHILD_FAILED_AT` and `CAME_AT` in `preload/src/restart/termination.rs` belong to the thread's own process, and only `before_saving` looks at them. A thread that ends before the pause takes them with it. The new retries of the last checkpoint give it more time to. This is not the known case of a child that handles the signal: this one is plainly killed by it.
- **Fix.** A worker tells its warden of a child's failure before the program sees it, and the warden judges.
- **Test.** `nor_is_that_of_an_orphan_or_of_a_thread_that_has_ended_since` in `tests/tests/disk/checkpoints.rs`.
