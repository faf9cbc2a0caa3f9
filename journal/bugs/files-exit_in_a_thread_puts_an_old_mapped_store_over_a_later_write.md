# When a thread called `exit`, older stores to a mapping replaced what `main` had written to that file through stdio

- **Found by** an independent test of an earlier fix.
- **Showed as** a file without its header, and status 0.
- **Cause.** A halted thread flushed unseen by the trap, so the mapping was neither written back first nor brought up to date. The last write-back then put the stores over it.
- **Fix.** The thread that exits publishes first. A halted thread gathers the saved stores, and flushes through the trap. That costs a round for each thread with something to flush, if a file is mapped for writing.
  A thread that has halted at a barrier can make no call, and still flushes unseen.
- **Test.** `what_another_threads_exit_flushes_comes_after_the_stores_to_a_mapping` in `tests/tests/threads/endings.rs`.
