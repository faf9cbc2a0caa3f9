# `main` crashed after raising its stack limit

- **Found by** an independent test of the memory model.
- **Showed as** a bare segmentation fault, 8 MB deep.
- **Cause.** Its stack was sized once, at the start.
- **Fix.** A fault below it looks at the limit again, and extends it. Threads that were created before that cannot reach the new part, and the job stops if they try.
- **Test.** `a_stack_has_all_the_room_that_was_asked_for` in `tests/tests/threads/memory.rs`.
