# A handler sees a flag before its data while its thread waits in a join

- **Found by** an independent test of ordered stores.
- **Showed as** a page that was a hundred steps behind its flag, in a timer's handler.
- **Cause.** With both signals pending, the kernel put the program's handler on top of the handler of interrupts, which had not yet noted that it had been called. So the program ran with an interrupt unserved.
- **Fix.** The program's signals are blocked while the handler of interrupts runs.
- **Test.** `a_handler_in_a_join_sees_no_flag_before_its_data` in `tests/tests/threads/signals.rs`.
