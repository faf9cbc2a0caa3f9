# A machine that died while the job went back left its marker among the program's files

- **Found by** an independent test of the operator's tools.
- **Showed as** an empty `.lockclock-*` that stayed for good.
- **Cause.** Each member removed only its own markers.
- **Fix.** Their names begin with the job's origin, and each survey removes those of earlier ones.
- **Test.** `the_marker_of_a_machine_that_died_is_removed_by_the_next_survey` in `crates/cli/src/launch/restart/files/survey.rs`.
