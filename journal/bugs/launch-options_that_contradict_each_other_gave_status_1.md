# Options that contradict each other gave the status 1

- **Found by** following a lead from an independent test of the command.
- **Showed as** 1 from `--run-ahead --on-failure continue` or `--copies 5`, where COMMAND.md promises 2 for a bad option.
- **Cause.** Only the parser of the command line gave 2. All that is checked after it counted as a failure to start.
- **Fix.** Those checks of `run` give a `BadOption`, whose status is 2. A missing file or an unknown host still gives 1.
- **Test.** `options_that_contradict_each_other_give_the_status_of_a_bad_option` in `tests/tests/command/surroundings.rs`.
