# A program that was built with `-pg` was killed by `SIGSYS`

- **Found by** an independent test of OpenMP.
- **Showed as** status 159, and no reason.
- **Cause.** gprof's handler blocks every signal, and a call that is trapped while `SIGSYS` is blocked kills the process.
- **Fix.** No handler's mask has that signal.
- **Test.** `a_program_that_is_built_for_gprof_runs` in `tests/tests/threads/one_process.rs`.
