# An atomic counter or a semaphore on the page of a mutex's data deadlocks ranks that have had two threads

- **Found by** an independent test of ranks with several threads.
- **Showed as** the title says. `--on-failure continue`, no fault. A second thread of each rank has used a region. Rank 0 writes under a mutex, and twice makes an atomic add (or a `sem_post`) in that section. In between rank 1 makes the same call with no lock held. After 10 s the job is stopped with 70. A plain loop of such sections and calls on two ranks does it too.
- **Cause.** In a rank with several threads `step::begin` waits for all of a page with held-back bytes. Rank 1 does so while it holds the runtime's lock of that word or semaphore, which rank 0 needs before it can unlock. `2_write_lock_deadlocks_on_its_own_count_of_writers_in_ranks_with_two_threads` is the same with a read-write lock.
- **Fix.** In a rank that has had several threads the runtime runs the instruction itself, and the page stays absent. So it waits only for its own bytes (entry 820).
- **Test.** `ranks_with_several_threads_wait_only_for_the_held_back_bytes_that_they_use` in `tests/tests/ranks.rs`.
