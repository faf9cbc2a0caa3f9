# What another thread wrote into a dead frame under some mutex lands in a live local array when that mutex is next taken

- **Found by** an independent test of the memory model.
- **Showed as** the title says. `auto`, as with `continue` by default, or `entry`. No fault. `main` lends a request on its stack. A server fills in figures under one mutex, and sets `done` under another, which `main` polls. `main` returns without reading the figures. Its next function zeroes a local array in the same place, and takes the first mutex for something else. The array then holds the server's figures. The status is 0. In the control the figures are written under the mutex of `done`. `release` is right.
- **Cause.** `main` still sees zeroes there, so its stores bind nothing and have no stamp, and the mutex's bytes win when they come. `malloc` has `Rewrite` for this. `crates/protocol/src/page/user/stacks.rs` covers only locks whose bytes the stack's own node has already been shown.
- **Fix.** Every node notes the locks that have bytes on any thread's stack, and not only on those of its own workers. Whoever has used such a lock has it written back at its next unlock of another. So under `auto` and `entry`, a thread that alternates between mutexes which `main` also takes pays a write-back for each change. Very large stacks have 8 TB of addresses in all, where they had 16.
- **Test.** `what_another_thread_left_unread_in_a_frame_does_not_show_in_the_next` in `tests/tests/threads/memory.rs`.
