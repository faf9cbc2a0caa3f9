# `--resume` was refused if the job's own child had updated an input

- **Found by** an independent test of `--resume`.
- **Showed as** "model has changed since the program read it", though nobody had touched it since the stop. 0.3.1 compared no inputs.
- **Cause.** A source was dropped only if the program itself had written it.
- **Fix.** A checkpoint after a child takes a new version of each input that has changed since the checkpoint before, but not of a script. So a user's edit in that same interval is missed, and the job goes on as the running program would have.
- **Test.** `the_jobs_own_child_may_have_changed_an_input` in `tests/tests/disk/premises.rs`.
