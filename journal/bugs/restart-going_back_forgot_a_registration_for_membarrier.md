# Going back forgot that a rank had registered for `membarrier`

- **Found by** a model that read the table of system calls.
- **Showed as** `EPERM` from `membarrier` in every rank, after one machine's loss.
- **Cause.** The call counted as repeatable, and nothing kept its state. So it was with the permission for AMX, protection keys, a thread's name and more.
- **Fix.** A register with a capture and a restore for each ([3261](../3261-a-register-of-the-kernels-state.md)).
- **Test.** `the_kernel_is_told_again_what_it_kept_for_the_process_and_each_thread` in `tests/tests/revival/surroundings.rs`.
- **Cost.** About 25 system calls for each process at a checkpoint, and 8 for each thread.
