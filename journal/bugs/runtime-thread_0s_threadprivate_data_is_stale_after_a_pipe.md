# Thread 0's `threadprivate` data was stale after a pipe

- **Found by** an independent test of OpenMP.
- **Showed as** the first round's value in every round.
- **Cause.** The borrowed copy was kept when a thread only looked for news.
- **Fix.** It is given back then too.
- **Test.** `the_leaders_own_data_is_read_afresh_after_a_pipe` in `tests/tests/openmp.rs`.
