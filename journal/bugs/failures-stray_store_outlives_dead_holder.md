# A dying holder's stray store into its node's memory is served to the lock's next holder

- **Found by** an independent test of failures.
- **Showed as** the title says. Rank 1 holds a lock, stores through the runtime's own writable window on the node's image, and is killed. Rank 0, on the same node, locks and reads 666, which nobody saved. The control makes no stray store.
- **Cause.** `crates/sys/src/image/windows.rs` maps parts of the image writable in every worker, and the node trusts the image after a worker's death.
- **Fix.** In a job that outlives its workers, a worker's windows on the image are read-only. The few bytes that it stores there itself take a system call for each run.
- **Test.** `nothing_of_a_section_outlives_its_holder_by_a_stray_store_or_a_long_inner_section` in `tests/tests/ranks.rs`.
