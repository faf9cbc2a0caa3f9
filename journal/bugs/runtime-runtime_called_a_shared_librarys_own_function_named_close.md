# The runtime called a shared library's own function that was named `close`

- **Found by** an independent test of threads programs.
- **Showed as** a wrong count with status 0, or a hang if the name was `read`.
- **Cause.** The runtime comes before the program's libraries. So it got their calls of `close`, and took the library's function for the next `close` after its own.
- **Fix.** At the start, every other file's slots are pointed at the library's function, and the runtime's next function is libc's (`base/image/namesakes.rs`).
  That is done for `close`, `kill`, `open`, `pause`, `read`, `stat` and `write`, unless the library has a way to reach libc's, as a wrapper must.
  To do it for every name would let a library's `malloc` or lock get past the runtime.
- **Left.** A library that uses `dlsym` or `syscall` still passes for a wrapper. `dlsym`, and the calls of a file that `dlopen` loads later, lead to libc's function of that name.
- **Test.** `nor_does_it_call_a_librarys_namesakes_or_take_their_calls` in `tests/tests/threads/libcs_state.rs`.
