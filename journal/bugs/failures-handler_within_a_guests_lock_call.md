# A signal's handler within a try or a slice of a wait hung a rank with threads, or made it "break the protocol"

- **Found by** an independent test of recorded jobs, and then by reading and by a random load of threads, tries, timers and atomics. Neither `--run-ahead` nor a fault is needed.
- **Showed as** a job that hung, as in 0.3.1, or one that ended with "rank 1 broke the protocol", which 0.3.1 does not with the test's program.
- **Cause.** A handler could run while its thread was listed as entering a section beside another thread's. Its post or atomic waited for the turn, whose owner waited for the entering to end.
  Or its call adjourned the wait, another thread was granted the same lock, and the wait was taken up again: the worker then asked for a lock that it held.
- **Fix.** In a rank with several threads, handlers wait until such a call has ended. It is a try, or a wait of 50 ms, so that takes long only while a machine is silent.
- **Test.** `tests/tests/ranks/guests.rs`.
