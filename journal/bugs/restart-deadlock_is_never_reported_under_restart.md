# Under `--on-failure restart`, a job whose workers are all blocked for good is never stopped or named

- **Found by** an independent test of `restart`.
- **Showed as** the title says. Any deadlock under `restart`, with checkpoints at their default pace or every 2 s. Here two threads take two mutexes in opposite orders. The consistency makes no difference. It is silent: the job stands with no message, and had not ended after 80 s. Under `stop` the same program is named after 10 s.
- **Cause.** `DeadlockDetector::observe` (`crates/cli/src/launch/supervisor/stuck.rs`) wants seven seconds in which no worker makes a request and no bytes move but those of `membership` and `link`. Checkpoints come more often than that. Which of the two counts they disturb was not looked at.
- **Fix.** The initiator takes no checkpoint while every worker of the job seems to be blocked for good. So the nodes stay quiet, and the usual ten seconds decide.
- **Test.** `a_deadlock_is_named_however_often_checkpoints_are_due` in `tests/tests/restart.rs`.
