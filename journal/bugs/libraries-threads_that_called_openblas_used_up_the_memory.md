# Threads that called OpenBLAS and ended used up the memory

- **Found by** an independent test of libraries.
- **Showed as** a silent hang after 408 threads, with default options.
- **Cause.** Each worker has its own pool of OpenBLAS's buffers, of 128 MB each, and those lie in the shared heap. A thread's process ends without the library's destructor, so they were never freed.
- **Fix.** A thread that ends calls `blas_shutdown` of each OpenBLAS that it has loaded.
- **Test.** `tests/privileged/libraries/1_threads_that_call_openblas_and_end…`.
