# A file's lock in a rank's second thread stopped a job that restarts

- **Found by** an independent test of a mend of ranks.
- **Showed as** status 70, "used shared memory in a second thread".
- **Cause.** The kernel's locks had begun to pass a rank's writes on, which is a call that only its first thread may make there.
- **Fix.** The other threads of such a rank pass nothing on. They cannot have written to a region.
- **Test.** `a_ranks_second_thread_may_lock_a_file` in `tests/tests/revival.rs`.
