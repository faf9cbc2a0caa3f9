# A rank's threads that waited at two barriers hung for ever

- **Found by** an independent test of ranks.
- **Showed as** a job that never ended, where it had once been stopped as deadlocked.
- **Cause.** The second thread slept with a deadline, and so passed for one that might end the first's wait.
- **Fix.** It sleeps with none, so the deadlock is found. A rank can still be at only one barrier, and the known case stays for that.
- **Test.** `two_arrivals_that_wait_for_each_other_are_a_deadlock` in `tests/tests/ranks/waiting_threads.rs`.
