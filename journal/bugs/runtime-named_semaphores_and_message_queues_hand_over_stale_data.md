# Named semaphores, message queues and `flock` handed over stale data

- **Found by** an independent test of threads programs.
- **Showed as** an old buffer in nine rounds of ten.
- **Cause.** They neither published nor looked for news.
- **Fix.** They do both. Each machine still has its own.
- **Test.** `the_kernels_semaphores_hand_data_over` in `tests/tests/threads/one_process.rs`.
