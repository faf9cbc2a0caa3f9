# A child is run twice, if a signal handler runs between its announcement and `fork` and a checkpoint comes meanwhile

- **Found by** an independent test of `--on-failure restart`.
- **Showed as** the title says. A signal comes while `fork` waits for its announcement to be logged, which takes a round of all machines. Its handler makes a system call, and lasts until a checkpoint. The child runs, and a worker is killed. - **Seen:** the job goes back to that checkpoint, runs the child again, and exits with 0. The ledger has its entry twice.
- **Cause.** `note_call` in `preload/src/restart/effects.rs` takes any later call of the thread for proof that the child has started, so the handler's `write` clears `IS_SPAWNING`. The checkpoint then drops the record, and `fork` is made without a new one.
- **Fix.** A handler's calls, and changes of the signal mask, no longer count as that proof.
- **Test.** `a_handler_that_runs_just_before_fork_does_not_hide_the_child` in `tests/tests/revival.rs`.
