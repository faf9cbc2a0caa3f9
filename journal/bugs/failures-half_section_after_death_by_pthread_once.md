# Half a section outlived its holder, if it had called `pthread_once`

- **Found by** an independent test of the five promises.
- **Showed as** accounts of 95 and 100 for the next holder, after a death between the two halves of a transfer.
- **Cause.** `Worker::plan_publication` released every open section, in any job.
- **Fix.** Only an unlock saves the section of a worker that the job outlives. Its writes are [held back](../710-writes-that-are-held-back.md), which has the cost.
- **Test.** `no_call_lets_half_a_section_outlive_its_holder` in `tests/tests/threads.rs`.
