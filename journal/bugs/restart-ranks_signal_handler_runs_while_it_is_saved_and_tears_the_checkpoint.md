# A signal handler runs in a rank's second thread while the rank is being saved, and the checkpoint is torn

- **Found by** an independent test of `restart`.
- **Showed as** the title says. A rank with a second thread that does not block a signal which the program handles, such as a timer's or a profiler's. Since the first thread blocks all during a checkpoint, the kernel picks that second one. Then the job goes back to that checkpoint.
- **Cause.** `threads::halt` in `crates/preload/src/process/checkpoint/threads.rs` waits inside the handler of `PAUSE_SIGNAL`, which `keep_signal` installs with no mask. It is a lead of LEADS.md.
- **Fix.** A thread that is halted blocks all signals. The signal of an interval timer that runs out meanwhile is kept in the checkpoint.
- **Test.** `no_handler_runs_while_a_rank_is_saved` in `tests/tests/revival.rs`.
