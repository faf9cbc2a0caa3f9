# The shared stacks of ended threads were never given back

- **Found by** an independent test of the memory model.
- **Showed as** nodes that grew by 10 MB for each shot, with an empty heap.
- **Cause.** Nothing discarded a stack that had been lent.
- **Fix.** A thread that has created another discards its stack when it ends, with the memory that was made ready around it. That takes a few round trips, and made a program of many small threads many times slower on a busy machine. So a stack that has used at most 1 MB stays until its arena is dealt again.
- **Test.** `the_shared_stack_of_a_thread_that_has_ended_takes_no_memory` in `tests/tests/threads/memory.rs`.
