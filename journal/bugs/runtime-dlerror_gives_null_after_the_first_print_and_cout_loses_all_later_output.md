# `dlerror` gives null after the program's first print, and `std::cout` then drops all later output

- **Found by** an independent test of threads programs.
- **Showed as** a job that printed none of its results, with status 0, after it had reported a failed `dlopen`.
- **Cause.** An interposer looks libc's function up by `dlsym` at its first call. That clears the thread's pending error, and frees the text that `dlerror` has returned.
- **Fix.** glibc's pointer to that error is set aside during such a look (`keeping_dlerror`). Before glibc 2.34 there is no such pointer, and the bug remains.
- **Test.** `the_loaders_complaint_outlasts_the_first_call_of_any_function` in `tests/tests/threads/libcs_state.rs`.
