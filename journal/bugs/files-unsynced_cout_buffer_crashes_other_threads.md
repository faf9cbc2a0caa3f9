# After `sync_with_stdio(false)`, `std::cout`'s buffer crashed other threads

- **Found by** an independent test of files and output.
- **Showed as** status 139, or text on the wrong stream.
- **Cause.** That call made new buffers in one process only.
- **Fix.** It is a setting, which every thread follows. Making it do nothing would have been simpler, but loses the output of a program that uses both `cout` and `wcout`.
- **Test.** `the_standard_streams_of_cxx_have_one_state` in `tests/tests/threads/endings.rs`, story `unsynced-buffer`.
