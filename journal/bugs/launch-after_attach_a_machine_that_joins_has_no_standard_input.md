# After `attach`, a machine that joins has no standard input, and `main` waits there for ever

- **Found by** a model that tested the operator's tools.
- **Showed as** a hang: see the case for its trigger.
- **Cause.** A new warden gets the input only from `Lines::input` in crates/warden/src/head/changes.rs, which is empty in an heir. `spread` in input.rs runs only for jobs without a head. The new warden's `has_lost_input` is false, so it takes the input for still awaited. With `--data`, its checkpoints would also have the digest of an empty input.
- **Fix.** An heir fetches the input from a warden when a machine leaves or joins, and passes it on with the news that no more will come.
- **Cost.** The input crosses the command's link once more.
- **Test.** `tests/privileged/launch/2_after_attach_a_machine_that_joins_has_no_standard_input`.
