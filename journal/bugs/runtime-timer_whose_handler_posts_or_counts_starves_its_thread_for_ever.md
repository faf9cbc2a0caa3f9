# A timer whose handler posts a semaphore starves its thread

- **Found by** an independent test of signals in threads programs.
- **Showed as** a hang, with a timer of 10 ms and machines 2 ms apart.
- **Cause.** The post took longer than the period, so the next signal was pending at each return.
- **Fix.** After three such handlers in a row the timer is postponed, by as long as they took ([980](../980-what-a-handler-may-interrupt.md)).
- **Test.** `a_timer_whose_handler_posts_leaves_its_thread_time_to_run` in `tests/tests/threads/signals.rs`.
