# What lay over 768 MB deep in a thread's stack read as zeroes in its children

- **Found by** an independent test of the memory model.
- **Showed as** a wrong sum, with `OMP_STACKSIZE=1G`.
- **Cause.** The stack ran on over the next threads' arenas, and only the part in its own was shared.
- **Fix.** Such a stack gets addresses of its own, in an area of 16 TB.
- **Test.** `a_stack_has_all_the_room_that_was_asked_for` in `tests/tests/threads/memory.rs`.
