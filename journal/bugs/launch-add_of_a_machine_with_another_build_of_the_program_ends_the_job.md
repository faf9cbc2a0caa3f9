# `add` of a machine that has another build of the program ends the job, and all its work is lost

- **Found by** a model that tested the operator's tools.
- **Showed as** a broken promise: see the case for its trigger.
- **Cause.** `compare_builds` in crates/protocol/src/restart/initiator.rs has nothing to compare without `--data`, since `Rules::builds` comes from the folder's label. `check_workers` looks only at workers that move to the newcomer, and none does.
- **Fix.** Builds are compared whenever a machine joins, so the change is taken back.
- **Cost.** Each warden reads two build ids as it starts.
- **Test.** `tests/privileged/launch/2_add_of_a_machine_with_another_build_of_the_program_ends_the_job`.
