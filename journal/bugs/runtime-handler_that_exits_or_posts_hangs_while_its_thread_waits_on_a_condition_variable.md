# A signal's handler that called `exit` or `sem_post` never returned while its thread waited on a condition variable

- **Found by** an independent test of signals.
- **Showed as** a job that ran on after SIGTERM, and saved nothing. So it was with atomics, `pthread_kill` and `msync`, and during a wait for a mutex or at a barrier.
- **Cause.** Each makes a call of its own, which was queued behind its thread's wait.
- **Fix.** Any call of a handler's adjourns that wait ([910](../910-waits-that-are-adjourned.md)).
- **Test.** `a_handler_can_use_semaphores_and_exit_in_every_wait` and `a_handler_can_signal_another_thread_while_its_own_is_at_a_barrier` in `tests/tests/threads/signals.rs`.
