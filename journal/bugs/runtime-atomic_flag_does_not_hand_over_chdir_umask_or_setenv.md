# A thread that has waited for an atomic flag misses the `chdir`, `umask` and `setenv` before it, and overwrites a file in the old directory

- **Found by** an independent test of threads programs.
- **Showed as** the title says. Default options, no fault. It is the idiom that ATOMICS.md recommends: `main` calls `chdir` and then `atomic_store(&ready, 1)`; a thread polls with `atomic_load` and then opens `result`. That is opened in the old directory, and destroys the file there. The same happens after Rust's `OnceLock::get`. With `umask(077)` the file is readable by all, and after `setenv` the variable is unset. Status 0, no warning. In the control the thread also waits for a semaphore.
- **Cause.** The storer posts its settings, but `settings::follow` runs only in `duties::after`, after a call by which the thread synchronises. The reader's load is a plain move: the interrupt refreshes its pages, and not its settings.
- **Fix.** After an interrupt, a thread follows those three settings at its next system call, `getenv` or `setenv` ([831](../831-signals-flags-and-futexes.md)).
- **Test.** `an_atomic_flag_hands_over_the_directory_the_mask_and_the_environment` in `tests/tests/threads/libcs_state.rs`.
