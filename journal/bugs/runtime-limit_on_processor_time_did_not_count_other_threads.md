# A timer of processor time did not count the other threads, and so never fired

- **Found by** an independent test of threads programs.
- **Showed as** a search that ran past the limit which `main` had set by `ITIMER_PROF`.
- **Cause.** The kernel counts one process.
- **Fix.** While such a timer of `main`'s is set to fire once, its process asks the other threads for their times ten times a second, and takes those off (`trap/processor_timers.rs`).
- **Left.** The first and last tenth of a second of each thread are missed, so it fires late. Repeating timers and other kinds are a known bug still.
- **Test.** `a_limit_on_processor_time_counts_the_other_threads` in `tests/tests/threads/signals.rs`.
