# Under `continue`, held-back data that is copied to a local variable, passed as an argument or called through gives garbage

- **Found by** an independent test of the stores that pass held-back bytes.
- **Showed as** the title says. A thread copied a request to a local variable, or called through it, while other bytes of its page were held back.
- **Cause.** The runtime ran such an instruction itself, and took the thread's own stack for a shared page. But a stack that is still private is not in the node's image, so loads from it gave zeroes, and stores to it were lost.
- **Fix.** An instruction that uses the worker's own stack is never run by the runtime. It waits for the held-back bytes, and is stepped.
- **Test.** `held_back_bytes_are_copied_rightly_to_and_from_a_local_variable` in `tests/tests/threads/failures.rs`.
