# What a team on one machine had published had no second copy

- **Found by** an independent test of the five promises.
- **Showed as** zeroes for steps that were noted as done, after that machine's loss.
- **Cause.** A meeting on a seat sent nothing, though output and neighbours could tell of it.
- **Fix.** In a job that outlives its workers, a member that has written does not use a seat. [711](../711-every-barrier-shows-every-save.md) has the cost.
- **Test.** `what_a_team_on_one_node_has_published_outlives_that_node` in `crates/sim/tests/scripted/promises.rs`.
