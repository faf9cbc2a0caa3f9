# A handler ran on another stack than it had asked for

- **Found by** independent tests of [an earlier fix](failures-handler_lost_the_alternate_stack_that_it_had_asked_for.md).
- **Showed as** a handler with `SA_ONSTACK` whose frame was not on its `sigaltstack`: in a first thread, on a small stack, after a fault or after a plain handler.
- **Cause.** The runtime's stack took the place of the program's for good.
- **Fix.** [The handler is called on the program's stack](../2680-a-handler-on-the-stack-that-it-asks-for.md), while the kernel has a spare part of the runtime's.
- **Test.** `handlers_run_on_the_stacks_that_they_ask_for`, for ranks and for threads.
