# Two ranks that take one write lock are stopped as deadlocked on the runtime's own count of writers

- **Found by** an independent test of ranks with several threads.
- **Showed as** the title says. `--on-failure continue`, no fault. Each rank has had a second thread that used a region. Rank 0 takes a write lock, changes a field beside it, and makes an atomic add elsewhere, so that the field is held back. Rank 1 asks for the write lock meanwhile. After 10 s the job is stopped with 70: "rank 0 holds 0x200000000000 and waits for lock 0xffffa00000000000, held by rank 1".
- **Cause.** Two mends meet. `rwlock::count_writers` uses the lock's page under a small lock of its own, of which it says "nobody waits while holding it". But in a rank with several threads `step::begin` now waits for all of a page with held-back bytes, so rank 1 waits there for rank 0's unlock. And `rwlock::unlock` now takes that small lock before it gives the gate up.
- **Fix.** In a rank that has had several threads the runtime runs the instruction itself, and the page stays absent. So it waits only for its own bytes (entry 820).
- **Test.** `ranks_with_several_threads_wait_only_for_the_held_back_bytes_that_they_use` in `tests/tests/ranks.rs`.
