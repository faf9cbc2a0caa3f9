# `main` is not the process's first thread, and questions about another thread are answered for the caller

- **Found by** an independent test of threads programs.
- **Showed as** the title says. `tid`: `gettid() == getpid()`, the usual test for the main thread, is false in `main`; so is Python's `threading.get_native_id() == os.getpid()`. `name`: `pthread_setname_np` on another thread returns 0 and does nothing. `stack`: `pthread_getattr_np` of another thread gives the caller's stack, which a garbage collector would then scan in its place. All are silent: status 0, no message. They showed in 6 of 6 runs, and the control (each thread asks about itself; no `gettid`) in 0 of 6.
- **Cause.** `main` runs in a second thread of its process (`crates/preload/src/process/lifecycle.rs`), and only `getpid` is interposed. `shown` and `if_here` in `threads/handles.rs` put the caller in another thread's place.
- **Fix.** `main` is told its process's number, which calls that name a thread map back (`trap/first_thread.rs`). Names are in a record of the job's, and another thread is asked for its stack.
- **Test.** `threads_know_each_others_numbers_names_and_stacks` in `tests/tests/threads/libcs_state.rs`.
