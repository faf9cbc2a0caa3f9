# OpenMP's allocators kept pools in each thread's globals

- **Showed as** "invalid free" from libgomp 16, when a pinned block was freed by another thread than had allocated it.
- **Fix.** The allocators are ours, on the shared heap, for libgomp and libomp alike. Dropping the two traits would have left libomp's, which has a pool for each thread whatever the traits.
- **Test.** `an_allocators_blocks_pass_between_threads_and_its_pool_is_the_jobs` in `tests/tests/openmp.rs`. With libgomp 12 it is the pool that fails without the fix. The pinned case was run once by hand with 16.2, before and after.
