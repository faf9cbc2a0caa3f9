# Threads that called MKL crawled

- **Showed as** no end after 90 s, for 0.1 s of work.
- **Fix.** Each thread has its own globals of MKL ([3003](../3003-mkl.md)).
- **Test.** `tests/privileged/libraries/2_threads_that_call_mkl_crawl`, where MKL is installed.
