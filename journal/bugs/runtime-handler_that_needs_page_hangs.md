# A signal handler that sets a global waits for ever, while its thread waits on a condition variable

- **Found by** an independent test of signals.
- **Showed as** the title says. `main` signals a waiting thread, and wakes it only once the handler has run. The control's handler touches no shared memory.
- **Cause.** A worker makes one call at a time, so the handler's fault waited for the condition wait.
- **Fix.** A wait for a lock or a signal is adjourned while the page is fetched, and the waiter stays in the condition variable's queue. A waiter for a lock loses its place. A barrier still cannot be adjourned ([811](../811-what-a-flag-hands-over.md)).
- **Test.** `a_handler_gets_its_pages_while_its_thread_waits_and_the_wait_goes_on` in `tests/tests/threads.rs`.
