# Under `nohup`, the signal that an ended thread's child sent to its group was handled twice

- **Found by** an independent test of threads programs. No release had it.
- **Showed as** two runs of the handler for one `kill -HUP 0`.
- **Cause.** The process that had stayed for the child passed its signal on, though `main`'s had it too. A signal does not say whether it was for a group.
- **Fix.** The job outlives a signal to its group only if it was started with that ignored. So those signals are not passed on.
- **Left.** Under `nohup`, such a script's `kill -HUP $PPID` is lost, as it was in 0.3.0. LIMITS.md says so.
- **Test.** `a_script_that_outlasts_its_thread_signals_its_group_once_under_nohup` in `tests/tests/threads/signals.rs`.
