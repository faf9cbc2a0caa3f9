# `--resume` gives the old answer if an input was corrected during a child's life

- **Found by** an independent test of `--resume`.
- **Showed as** the title says, with status 0.
- **Cause.** Every change during a child's life passed for its own.
- **Fix.** It does only if the child's command leads to that file ([1982](../1982-where-a-command-leads.md)).
- **Test.** `a_change_during_a_childs_life_is_its_own_only_if_its_command_leads_there` in `tests/tests/disk/premises.rs`.
