# GCC 16's tables were each thread's own

- **Found by** a model that tested the runtime.
- **Showed as** a false race or lost lines with `std::osyncstream`, and a hang at `std::barrier` and in `std::atomic::wait`.
- **Cause.** GCC 16 has moved those mutexes and waiters from inline statics into `libstdc++.so`, whose globals are private.
- **Fix.** `atomics/cxx_tables.rs` stands in for the five functions, with one table in the shared heap.
- **Test.** `threads_share_the_tables_that_libstdcxx_keeps_since_gcc_16`, which calls the real library as its headers do.
- **Cost.** Each notification takes a lock of the job's, even if nobody waits.
