# A saved write was undone if another thread had stored over it and then died

- **Found by** an independent test of `continue`.
- **Showed as** a field with its value from before both writes, and status 0.
- **Cause.** For a store over held-back bytes the node first stamps the old bytes anew. The new ones waited in the worker until its next call, and died with it.
- **Fix.** They go to the image before the program's next instruction.
- **Left.** A thread that was killed from outside between those two steps, which has [its own entry](failures-saved_write_is_undone_if_a_thread_is_killed_as_it_stores_over_it.md).
- **Test.** `a_thread_that_stores_over_held_back_bytes_and_crashes_brings_no_older_value_back` in `tests/tests/threads/failures.rs`.
