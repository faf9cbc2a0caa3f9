# `posix_spawn` with file actions that another thread had prepared stopped the job

- **Found by** an independent test of libraries.
- **Showed as** status 70, with a message that blamed a `regex_t` or a `FILE`.
- **Cause.** libc kept the actions in the preparing thread's private heap.
- **Fix.** They are allocated in the shared heap, and the child is given a private copy.
- **Test.** `so_can_the_file_actions_of_a_child` in `tests/tests/libraries.rs`.
