# `flockfile` on another thread's `FILE` kept nobody out until its first use

- **Found by** an independent test of files and output.
- **Showed as** a line ahead of the holder's, and `ftrylockfile` always succeeding. A thread's `std::cin.unget()` failed too.
- **Cause.** The real lock was taken by the next call. The last character that `std::cin` had read was each process's own.
- **Fix.** The lock is taken at once, and that character is a setting.
- **Test.** `a_stream_has_one_state` in `tests/tests/threads/endings.rs`, story `held`, and `the_standard_streams_of_cxx_have_one_state`, story `unget`.
