# A rank's handler or second thread saw an atomic flag before its data, while the first thread waited

- **Found by** an independent test of atomics between ranks.
- **Showed as** old data behind the flag, if a neighbour had fetched that, for as long as the rank waited for a mutex or at a barrier.
- **Cause.** No interrupt was served during a call.
- **Fix.** A handler adjourns the wait to serve it, as a thread's does, and so does the stand-in of a rank with several threads. The faults of its other threads are then served during that wait.
- **Test.** `news_comes_while_the_first_thread_waits_for_a_rank` and `a_second_thread_hears_of_an_atomic_while_the_first_waits_for_a_rank` in `tests/tests/ranks.rs`.
