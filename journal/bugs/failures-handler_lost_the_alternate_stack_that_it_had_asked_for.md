# A handler in a rank's second thread lost the alternate stack that it had asked for

- **Found by** an independent test of [an earlier fix](failures-handler_in_a_rust_ranks_second_thread.md), which caused it.
- **Showed as** a handler with `SA_ONSTACK` whose frame was not on its thread's `sigaltstack`.
- **Cause.** The relay left any stack of under 8 MB.
- **Fix.** It stays on one of 64 KB or more, if any handler but a fault's has had `SA_ONSTACK`. To ask only of the signal in hand would let any other move the thread for good.
- **Left.** A smaller stack, where a handler that touches a region would crash. It has a case.
- **Test.** `a_second_threads_handler_gets_the_stack_that_it_asks_for` in `tests/programs/ranks/signals.c`.
