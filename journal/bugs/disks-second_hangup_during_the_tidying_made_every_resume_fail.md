# A second SIGHUP during the tidying made every `--resume` fail

- **Found by** an independent test of [the earlier checkpoint](../1961-the-checkpoint-from-before-a-signal.md).
- **Showed as** the loss of all work.
- **Cause.** It replaced the kept checkpoint by one that had the answer to the first.
- **Fix.** A signal that is repeated replaces none.
- **Test.** `tests/privileged/disks/2_second_hangup_or_sigusr1_during_the_tidying_makes_every_resume_fail`.
