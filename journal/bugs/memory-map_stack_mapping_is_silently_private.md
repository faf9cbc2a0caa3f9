# A store to another thread's `MAP_STACK` mapping landed in the storer's own

- **Found by** an independent test of the memory model.
- **Showed as** two wrong words, with no message.
- **Cause.** Such mappings were left to the kernel, which gives every worker the same addresses.
- **Fix.** They stay private, so that guard pages work, but each has addresses of its own. Another thread's use stops the job.
- **Test.** `another_threads_stack_mapping_stops_the_job` in `tests/tests/threads/memory.rs`.
