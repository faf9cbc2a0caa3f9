# Between ranks, a release store is seen before its data, and one that is polled for is never seen

- **Found by** an independent test of ranks' atomics.
- **Showed as** the title says. Rank 0 filled an array and set a flag with `memory_order_release`. If rank 1 looked once, it saw the flag and 4,096 stale words, with status 0. If it polled, the job hung.
- **Cause.** A rank had neither ordered stores nor a timer, and its fences did nothing.
- **Fix.** A rank with one thread has its stores between sections ordered, if its executable has a loop that polls through a pointer ([922](../922-release-stores-between-ranks.md)). Such a rank's unlocked stores cost what a thread's do. It is not mended for a job that outlives its workers, which has a case of its own.
- **Test.** the module `flags`, and `flags_hand_data_over_in_a_job_that_takes_checkpoints`, in `tests/tests/ranks.rs`.
