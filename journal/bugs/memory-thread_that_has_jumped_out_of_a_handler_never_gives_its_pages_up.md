# A thread that had jumped out of a handler kept its pages and its stores

- **Found by** an independent test of ordered stores.
- **Showed as** a hang, when it then polled for another thread's store.
- **Cause.** The timer's handler runs on the handlers' stack, so it took the thread to be in the program's handler for ever.
- **Fix.** A tick that finds the program's code on another stack notes that the handler has been left.
- **Test.** `a_thread_that_has_jumped_out_of_a_handler_shows_its_stores_and_cedes_its_pages` in `tests/tests/threads/atomics.rs`.
