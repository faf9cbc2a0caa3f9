# Threads that called MKL crawled

- **Showed as** no end after 90 s, for 0.2 s of work.
- **Fix.** Each thread has its own globals of MKL ([1622](../1622-mkl-and-openblas.md)).
- **Test.** `threads_call_mkl_with_the_settings_and_objects_of_main` in `tests/tests/libraries.rs`.
