# Ctrl-C during `system` killed the program

- **Found by** an independent test of the passing on of signals.
- **Showed as** status 130, where natively only the shell ends.
- **Cause.** The kernel discarded the direct signal uncounted, so the command's copy passed for a new one. And another thread's `system` had it ignored only in that thread's process.
- **Fix.** `main`'s process catches, counts and drops it while any thread is in `system`.
- **Test.** `a_ctrl_c_during_system_ends_only_the_shell` in `tests/tests/command/ending_signals.rs`.
