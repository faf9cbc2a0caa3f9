# With glibc 2.43, a thread that had gone back never ended

- **Found by** a model that tested newer systems.
- **Showed as** a `pthread_join` that never returned, when all work was done.
- **Cause.** A revived thread had the kernel clear the word with its id at its end. glibc 2.43 waits on another word.
- **Fix.** Each thread asks the kernel for its word, by `PR_GET_TID_ADDRESS`, and registers that again. A kernel without `CONFIG_CHECKPOINT_RESTORE` cannot say, and there the old guess remains.
- **Test.** `the_kernel_is_told_again_what_it_kept_for_the_process_and_each_thread` in `tests/tests/revival/surroundings.rs`, and `new_glibc` in `tests/tests/systems.rs`.
