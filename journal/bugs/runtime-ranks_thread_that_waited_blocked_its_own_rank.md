# A rank's thread that waited for another rank blocked its own

- **Found by** an independent test of the client interfaces.
- **Showed as** status 70 after ten seconds, for a deadlock that the program did not have.
- **Cause.** The wait kept the worker's one call, and the turn.
- **Fix.** Waits on condition variables, on semaphores and at barriers [make way](../1821-a-wait-makes-way.md), and a thread at work keeps its rank from counting as blocked.
- **Test.** `two_threads_wait_for_halos_while_the_first_sends_its_own` in `tests/tests/ranks/waiting_threads.rs`. The three after it too.
