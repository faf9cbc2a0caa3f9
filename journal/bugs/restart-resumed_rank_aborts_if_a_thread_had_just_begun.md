# A resumed rank aborted if one of its threads had only just begun at the checkpoint

- **Found by** the test of ranks whose threads write one file, on crowded cores.
- **Showed as** "Fatal glibc error: rseq registration failed" at `--resume`, in about one try of a hundred.
- **Cause,** as read. The thread was halted before libc had registered its area for restartable sequences. Its copy registered that all the same, and libc's own call then failed.
- **Fix.** The kernel is asked whether the thread has registered, and the copy does so only then.
- **Test.** `a_thread_whose_libc_has_yet_to_register_is_left_to_do_so` in `crates/preload/src/process/checkpoint/registrations.rs`.
