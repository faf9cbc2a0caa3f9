# A consumer of a lock-free queue waited for held-back bytes with the lock that its producer needed

- **Found by** an independent test of atomics under `continue`.
- **Showed as** a stop for a deadlock after ten seconds, though the producer waited for nobody.
- **Cause.** The lock that is kept after a compare-and-swap was given up at a call or a tick, and a wait for held-back bytes is neither.
- **Fix.** It is given up before such a wait too.
- **Test.** `a_consumer_that_waits_for_held_back_bytes_keeps_no_producer_from_its_queue` in `tests/tests/threads.rs`.
