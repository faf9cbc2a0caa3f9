# A rank's condition wait returns at once while another thread holds a mutex that it has tried

- **Found by** an independent test of the change that entry 821 describes, whose bug it was.
- **Showed as** the title says. The wait gave 0 a second before any signal.
- **Cause.** Every wait was made to return as if woken while there was a guest.
- **Fix.** It is put off until the guest has left. Where the guest needs its mutex, [it is made in steps](failures-ranks_condition_wait_wakes_spuriously_if_a_thread_that_has_tried_needs_its_mutex.md).
- **Test.** `another_threads_try_wakes_no_waiter` in `tests/tests/ranks.rs`.
