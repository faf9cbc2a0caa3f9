# A thread that times out by `siglongjmp` reads a frozen atomic

- **Found by** an independent test of ordered stores.
- **Showed as** loads that gave one old value for seconds, or a flag before its data.
- **Cause.** The handler could run on top of the handler of interrupts, or as the last step of a showing, and its jump abandoned those. The node then sent no further signal, or the thread counted as at work for good.
- **Fix.** No handler of the program's runs in either. A fault or a join that a jump has abandoned is ended when the jump is noticed ([980](../980-what-a-handler-may-interrupt.md)).
- **Test.** `no_jump_out_of_a_handler_leaves_an_interrupt_unserved` in `tests/tests/threads/signals.rs`. Also `a_thread_that_has_jumped_out_of_a_join_is_still_saved` in `tests/tests/revival.rs`.
