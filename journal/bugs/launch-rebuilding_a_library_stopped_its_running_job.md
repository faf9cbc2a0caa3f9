# Building one of the program's libraries again stopped its running job at the next new thread

- **Found by** an independent test of launching.
- **Showed as** status 70, and advice to replace no library. Natively the program runs on.
- **Cause.** Each thread's process is started afresh, and its loader finds the libraries by name.
- **Fix.** The node holds them open, and gives the loader the old file if the name leads elsewhere ([2160](../2160-steering-a-new-threads-loader.md)).
- **Test.** `new_threads_have_the_libraries_that_main_has` in `tests/tests/threads/rebuilt.rs`.
