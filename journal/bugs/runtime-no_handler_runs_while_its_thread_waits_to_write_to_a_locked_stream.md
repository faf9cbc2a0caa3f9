# No handler ran while its thread waited to write to a locked `FILE`

- **Found by** an independent test of signals.
- **Showed as** a timeout that never came.
- **Cause.** The deputy's wait for the lock could be interrupted only for a visit that carried nothing.
- **Fix.** A write, seek or flush that is refused keeps its bytes, and is made again after the handlers.
- **Test.** `a_handler_runs_while_its_thread_waits_to_write_to_a_stream` in `tests/tests/threads/signals.rs`.
