# A thread that has left a handler by `siglongjmp` is still taken to be in it

- **Found by** an independent test of signals in threads programs.
- **Showed as** a stale mapping after `system`, `ECHILD` for another thread's child, and under `auto` old data after a `read`.
- **Cause.** Whether a thread was still in its handler was told by its stack pointer. But a trapped system call is served on the handlers' stack.
- **Fix.** Every trap and fault first looks at the stack pointer of the code that it has interrupted.
- **Test.** `code_after_a_jump_out_of_a_handler_is_ordinary_code` in `tests/tests/threads/signals.rs`.
