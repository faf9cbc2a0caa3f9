# Data could not change its lock in the section of the first signal

- **Found by** an independent test of the memory model.
- **Showed as** 65 for 1000001: only the byte that the second lock's section had changed.
- **Cause.** The node listed a mutex among those that may hand data over only if it published when it was granted.
- **Fix.** It lists one also when it begins to publish, for every worker that has used it.
- **Test.** `data_may_change_its_lock_in_the_section_of_the_first_signal` in `tests/tests/threads/memory.rs`.
