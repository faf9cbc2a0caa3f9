# An earlier job's folder blocked `--resume`, and was not named

- **Found by** an independent test of the operator's tools.
- **Showed as** "the folders in --data are not all of one job", after a job that had started without one machine.
- **Cause.** That machine's old folder could not be refused at the start. The refusal at `--resume` is right, since either job may be the one that is wanted, but it did not say which folders differ.
- **Fix.** It lists the folders of each job.
- **Test.** The row `mixed` of the refusals of `--resume` in `tests/tests/restart.rs`.
