# A saved write was undone if another thread had stored over it and then died

- **Found by** an independent test of `continue`.
- **Showed as** a field with its value from before both writes, and status 0.
- **Cause.** For a store over held-back bytes the node first stamps the old bytes anew. The new ones waited in the worker until its next call, and died with it.
- **Fix.** They go to the image before the program's next instruction.
- **Left.** A thread that is killed from outside between those two steps of one store still has the old effect. To close that, the request must carry the bytes, which was not tried.
- **Test.** `a_thread_that_stores_over_held_back_bytes_and_crashes_brings_no_older_value_back` in `tests/tests/threads/failures.rs`.
