# A machine whose login was slow never became a spare

- **Found by** an independent test of the operator's tools.
- **Showed as** a job of three machines that ended with 70 at its first failure, since one login had taken 14 s.
- **Cause.** After 12 s the command had the wardens shun that machine for good, as if its connection were lost.
- **Fix.** When it speaks after all, the command has them admit it. Each does that only once the job has formed, so the promises to the founder stand.
- **Test.** `a_machine_whose_login_is_slow_becomes_a_spare` in `tests/tests/command/remote.rs`.
