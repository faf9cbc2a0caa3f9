# A job aborted when it went back into a loop with a floating-point `omp atomic`

- **Found by** an independent test of OpenMP.
- **Showed as** status 134, "overflow when subtracting durations".
- **Cause.** Continuations timed thread 0's loop by its processor time, which begins again at zero in a copy.
- **Fix.** They are gone. [Entry 740](../740-openmp-without-guesses.md) has the cost.
- **Test.** `an_openmp_team_goes_back_into_a_loop_with_a_floating_update` in `tests/tests/restart.rs`.
