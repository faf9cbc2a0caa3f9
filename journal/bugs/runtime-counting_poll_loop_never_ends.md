# A loop that counted while it polled an atomic never ended

- **Found by** an independent test of atomics.
- **Showed as** a silent hang.
- **Cause.** Only a thread whose registers stood still was shown the news.
- **Fix.** Any thread that has not synchronised is shown it after 64 ms of computing, and passes on its own writes after a second. It may so lose pages that it then fetches again.
- **Test.** `a_thread_that_counts_while_it_polls_sees_the_store` in `tests/tests/threads/atomics.rs`.
