# A coroutine that is resumed by another thread dies of "stack smashing detected", or of a segmentation fault

- **Found by** an independent test of threads programs.
- **Showed as** the title says. A coroutine with its stack in the heap is begun by `main` and finished by another thread, as fibre pools do. `context`: by `swapcontext`, compiled with `-fstack-protector-strong`, which is Ubuntu's default. `jump`: it is entered again by `_longjmp`. The status is 134 or 139, and nothing names the cause. It showed in 4 of 4 runs, and the control (`main` finishes it) in 0 of 4. Without the protector, `swapcontext` works.
- **Cause.** Each worker has its own stack canary and pointer guard (`fs:0x28` and `fs:0x30`), where the threads of one process have the same.
- **Fix.** A new thread is given its creator's canary, and its node passes the pointer guard on in a variable, which is read before libc starts (`base/guards.rs`).
- **Test.** `a_coroutine_can_move_to_another_thread` in `tests/tests/threads/libcs_state.rs`.
