# After a rejoin, no command named a death

- **Found by** an independent test of machines' failures.
- **Showed as** no word on any standard error.
- **Cause.** A launcher that rejoined did not know of earlier drops, and left the telling to a dead machine.
- **Fix.** It takes the vacant slots from its node's first view.
- **Test.** `a_machine_that_has_rejoined_names_deaths_if_it_is_the_first_that_is_left` in `tests/tests/faults/machines.rs`.
