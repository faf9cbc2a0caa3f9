# A rank's second thread now and then saw an atomic flag before its data

- **Found by** an independent test of atomics between ranks.
- **Showed as** an old word behind up to a fifth of the flags, on a busy machine, with no thread in any wait of the job's.
- **Cause.** A node answered an interrupt as soon as it had sent the signal. That stops one thread, and the rank's others ran on with their stale pages.
- **Fix.** Interrupts are numbered, and the node answers once each stand-in has served that one. A stand-in does not make it wait behind a call that may itself be waiting for the sender, as for held-back bytes.
- **Cost.** An atomic waits for every rank that has several threads to be scheduled, and for as long as one is stopped.
- **Left.** The flag can still come first during such a call. Only one thread stands still for a hold.
- **Test.** `a_second_thread_sees_no_flag_before_its_data` in `tests/tests/ranks.rs`.
