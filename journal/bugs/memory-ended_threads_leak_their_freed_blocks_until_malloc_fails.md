# Every thread that ended took up to 32 KB of freed blocks with it

- **Found by** an independent test of the memory model.
- **Showed as** `malloc` failing after 150 tasks, in a program with no leak.
- **Cause.** A small stock was not thought worth a visit to the depot.
- **Fix.** Any stock is given back. A thread that has used the heap makes one more section at its end.
- **Test.** `a_thread_that_ends_gives_back_every_block_that_it_has_freed` in `tests/tests/threads/memory.rs`.
