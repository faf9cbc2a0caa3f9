# The result of `getaliasent` meant other memory in another thread

- **Found by** an independent test of libc's static results.
- **Showed as** an empty entry.
- **Cause.** It lies in libc's static data, of which each worker has its own.
- **Fix.** It is copied to the shared heap, as the other entries are.
- **Test.** `tests/privileged/runtime/3_result_of_getaliasent_means_other_memory_in_another_thread`.
