# A first `pthread_create` in a coroutine wiped the real stack

- **Found by** an independent test of the memory model.
- **Showed as** `main`'s variables reading as zero, and then a crash.
- **Cause.** Sharing a stack kept only what lay above the stack pointer, which was in the heap.
- **Fix.** It keeps all from the lowest page that has been used. That copies dead frames too, once.
- **Test.** `the_first_thread_may_be_created_from_a_coroutine` in `tests/tests/threads/memory.rs`.
