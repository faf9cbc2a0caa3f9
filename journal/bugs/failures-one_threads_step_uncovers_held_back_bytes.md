# A rank's thread read stale bytes while another was stepping over their page

- **Found by** a trial of the fix for the `SIGTRAP` of two threads.
- **Showed as** data that was older than the flag which an inner mutex had handed over, under `continue`, with status 0.
- **Cause.** A watched page is present for one thread's instruction, and so for all the others.
- **Fix.** A rank with several threads in regions waits until no byte of the page is held back. That can stop a job as deadlocked which would not be with one thread. See [790](../790-what-a-ranks-other-threads-can-see.md).
- **Test.** `one_threads_step_shows_another_no_stale_bytes` in `tests/tests/ranks.rs`.
