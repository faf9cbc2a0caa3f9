# A SIGHUP just after SIGTERM cost the last checkpoint

- **Found by** an independent test of signals and going back.
- **Showed as** a job that stopped at the checkpoint before. systemd sends that pair as a session ends.
- **Cause.** The SIGHUP reached the program, and no checkpoint may have the answer to one.
- **Fix.** After SIGTERM, neither wardens nor workers give the program another request for an end. Only a signal that has reached a program which does not ignore it puts checkpoints off.
  The test then found that another signal's handler could run while SIGTERM was being passed on, and let a pause in. The resumed job stopped itself. Such signals now wait.
  In half of the runs the checkpoint also had the SIGHUP at the first instruction of the relay, so a pause waits for that too.
- **Test.** `a_hangup_that_follows_sigterm_does_not_cost_the_last_checkpoint` in `tests/tests/command/replayed_signals.rs`.
