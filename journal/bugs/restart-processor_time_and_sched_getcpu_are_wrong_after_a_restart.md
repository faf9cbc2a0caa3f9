# After a restart `clock` runs backwards, and `sched_getcpu` is stuck on one core

- **Found by** an independent test of `restart`.
- **Showed as** the title says. The job goes back to a checkpoint. A program that times itself by `clock` or `CPU_TIME` gets a negative time, and one that stops at a budget of processor time overruns it.
- **Cause.** The copy is a new process, whose processor time begins at zero. `revive` in `crates/preload/src/process/checkpoint/threads.rs` registers no `rseq` area, so libc reads the core that was last written there. Both are leads of LEADS.md.
- **Fix.** A checkpoint keeps the processor time, and each thread registers its restartable sequences again.
- **Test.** `processor_time_and_the_present_core_are_right_after_a_restart` in `tests/tests/revival.rs`.
