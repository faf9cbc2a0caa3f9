# A rank that exited just after another's atomic hung, and was killed with its script

- **Found by** an independent test of ranks.
- **Showed as** a job that ended ten seconds late, about once in fifteen, with status 0 and without the rest of some scripts.
- **Cause.** An interrupt that had come while the rank waited to leave was served as that call returned. If the job had ended by then, the call that this makes was never answered.
- **Fix.** A rank's thread serves no interrupt once it has begun to leave. The node no longer kills a script whose program has asked to leave, just because that has a call open.
- **Test.** `ranks_that_exit_just_after_each_others_atomics_leave_their_scripts_to_go_on` in `tests/tests/ranks.rs`. It runs 40 jobs, since the bug is a race.
