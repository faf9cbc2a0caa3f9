# A handler sleeps with the mutex of the condition wait beneath it

- **Found by** an independent test of signals in threads programs.
- **Showed as** a deadlock, for which the program was blamed.
- **Cause.** A wait that had been woken went on to acquire its mutex before the handler's call could adjourn it.
- **Fix.** The wait is adjourned before any answer is read, and is set aside even if that answer is a wake-up.
- **Test.** `a_condition_wait_that_is_woken_beneath_a_handler_leaves_the_mutex_free` in `tests/tests/threads/signals.rs`.
