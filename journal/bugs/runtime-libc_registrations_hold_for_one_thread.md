# Printf extensions, fork handlers, the text domain and setvbuf hold only in one thread

- **Found by** an independent test of threads programs.
- **Showed as** the title says. `main` registers something with libc, and a thread relies on it. `printf`: a conversion of `register_printf_specifier` is printed as "%V". `atfork`: a handler of `pthread_atfork` does not run for the thread's `fork`. `textdomain`: the thread has the default domain, so `gettext` does not translate. `setvbuf`: a thread makes `main`'s FILE unbuffered, is told 0, and its writes stay in the buffer, where a crash would lose them. All are silent: status 0, no message. They showed in 8 of 8 runs, and the control (the same calls, all in `main`) in 0 of 8.
- **Cause.** These live in libc's private globals, and are neither among the settings of `crates/preload/src/services/settings.rs` nor interposed. `setvbuf` in `stdlib/stdio.rs` ignores a foreign stream.
- **Fix.** The job lists the calls that register something, and each process repeats them (`base/registrations.rs`). Fork handlers are kept for all, and run as the program's own code. `setvbuf` was mended before.
- **Test.** `what_one_thread_registers_with_libc_holds_for_all` and `every_threads_fork_runs_the_programs_handlers` in `tests/tests/threads/libcs_state.rs`.
