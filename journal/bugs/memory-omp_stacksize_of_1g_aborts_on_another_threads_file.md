# A thread with a stack of 1 GB aborted on a later thread's `FILE`

- **Found by** an independent test of the memory model.
- **Showed as** a panic in the streams' proxies.
- **Cause.** The stack covered the later thread's arena, where that `FILE` lies.
- **Fix.** Such a stack gets addresses of its own, in an area of 16 TB.
- **Test.** `a_stack_has_all_the_room_that_was_asked_for` in `tests/tests/threads/memory.rs`.
