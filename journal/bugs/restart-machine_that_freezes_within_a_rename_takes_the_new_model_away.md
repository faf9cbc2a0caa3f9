# A machine that freezes within a rename takes the new model away

- **Found by** an independent test of going back.
- **Showed as** a missing model, with status 0. The frozen machine had woken and made its call after the job had gone back.
- **Cause.** Nothing fenced a call that goes by name.
- **Fix.** The call finds its names by way of a bin, which going back removes ([2101](../2101-a-way-through-the-bin.md)).
- **Test.** `tests/privileged/restart/3_machine_that_freezes_within_a_rename_takes_the_new_model_away`.
