# Thread-local data was taken out of `main`'s stack

- **Found by** an independent test of the memory model.
- **Showed as** an overflow, or a job that could not start, with a large `threadprivate` array.
- **Cause.** `main` runs on a thread of libc's, which puts that data on the stack, and only 1 MB was added for it.
- **Fix.** The loaded files' thread-local data is added to every stack.
- **Test.** `a_stack_has_all_the_room_that_was_asked_for` in `tests/tests/threads/memory.rs`.
