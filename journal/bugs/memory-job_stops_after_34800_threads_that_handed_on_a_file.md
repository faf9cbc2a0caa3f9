# A job stopped after 34,800 threads that had each handed on a file

- **Found by** an independent test of the memory model.
- **Showed as** a message that too many threads were alive, when 25 were.
- **Cause.** A thread that ended with a descriptor open kept its arena for good.
- **Fix.** The arena is dealt again once that thread holds no lease.
- **Test.** `an_arena_is_dealt_again_once_its_threads_files_are_closed` in `tests/tests/threads/memory.rs`.
