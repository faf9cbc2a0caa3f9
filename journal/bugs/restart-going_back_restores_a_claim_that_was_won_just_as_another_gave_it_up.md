# Going back restores a claim that the job had won just as another gave it up, and nobody can have it again

- **Found by** an independent test of `restart`.
- **Showed as** the title says. After going back, a claim that the job had won and given up was there again, with no owner.
- **Cause.** The warden found the name taken and logged nothing. The rival then freed it, the job's call won it, and its removal counted as that of an older file.
- **Fix.** If the warden finds the name taken, the call is not made, and fails as it would have at that moment.
- **Test.** `tests/privileged/restart/2_going_back_restores_a_claim_that_was_won_just_as_another_gave_it_up`.
