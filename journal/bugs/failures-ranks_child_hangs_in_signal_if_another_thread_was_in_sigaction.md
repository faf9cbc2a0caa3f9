# A rank's child of `fork` waits for ever in `signal(SIGSEGV, SIG_DFL)`, if another thread was in `sigaction` at the fork

- **Found by** an independent test of ranks with several threads.
- **Showed as** the title says. No fault. One thread of a rank calls `signal` often. Another forks, and its child resets all signals, as is usual before `exec`.
- **Cause.** Since `keeps_faults`, the child's `signal` for SIGBUS and SIGSEGV goes to `replace_action`, which locks `ACTIONS`. The thread that held that at the fork does not exist in the child.
- **Fix.** A child of `fork` frees the lock of that table.
- **Test.** `children_reset_signals_while_a_thread_sets_one` in `tests/tests/ranks.rs`.
