# What a manipulator stored in `std::cout` by `iword` or `pword` was not seen by other threads

- **Found by** an independent test of threads programs.
- **Showed as** a length in the wrong unit.
- **Cause.** A stream's format was passed on without its words.
- **Fix.** The values of the first 256 are passed on, which is room for 191 calls of `xalloc` (`base/stream_words.rs`). The list itself is not shared: even a load may replace it, so two threads that only print could have freed it twice.
- **Test.** `the_words_of_a_standard_stream_are_the_whole_programs` in `tests/tests/threads/libcs_state.rs`.
