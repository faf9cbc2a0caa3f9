# A handler in a rank's second thread lost the alternate stack that it had asked for

- **Found by** an independent test of [an earlier fix](failures-handler_in_a_rust_ranks_second_thread.md), which caused it.
- **Showed as** a handler with `SA_ONSTACK` whose frame was not on its thread's `sigaltstack`.
- **Cause.** The relay left any stack of under 8 MB.
- **Fix.** It stays on one of 64 KB or more, if the handler in hand has `SA_ONSTACK`. At first any handler's flag counted, and an independent test showed a plain handler with 100 KB of locals overrun the stack.
- **Left.** A smaller stack, where a handler that touches a region would crash. It has a case. A signal whose handler lacks the flag also moves the thread to the runtime's stack for good.
- **Test.** `a_second_threads_handler_gets_the_stack_that_it_asks_for` in `tests/programs/ranks/signals.c`.
