# Bringing a copy up to date undid another thread's store

- **Found by** a model that tested memory.
- **Showed as** a count that was short, in a rank's second thread, beside a lock's bytes. It took a processor without AVX-512's VBMI2.
- **Cause.** `SharedMemory::patch` blended whole lines of 64 bytes while the page was writable. It also opened a guarded copy for that moment, so that another thread's store could go unseen.
- **Fix.** It stores only the changed bytes. In a rank with several threads a guarded copy is replaced, and never opened. No other code blends memory that the program can reach.
- **Test.** `tests/privileged/memory/1_a_ranks_thread_loses_stores_beside_a_locks_bytes_on_a_processor_without_avx512`. It is no longer skipped where `cpuid` cannot be trapped, but proves little there.
- **Cost.** Without AVX-512, scattered bytes are stored one by one.
