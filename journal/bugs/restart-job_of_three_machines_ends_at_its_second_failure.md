# A job of three machines ended at its second failure, though the first machine was back

- **Found by** an independent test of `restart`.
- **Showed as** status 70 and "too many machines do not answer", with two of three machines up and the whole checkpoint on one of them.
- **Cause.** A spare had no vote, and only a restart took it in. So the two members that were left could lose neither.
- **Fix.** An even number of members agree on a spare as their [witness](../1770-a-spare-breaks-the-tie.md). Half of them and the witness can choose the next incarnation.
- **Test.** `tests/privileged/restart/1_job_of_three_machines_ends_at_its_second_failure_though_the_first_machine_is_back`, and the story `a_job_of_three_machines_outlives_a_second_fault_once_the_first_machine_is_back`.
