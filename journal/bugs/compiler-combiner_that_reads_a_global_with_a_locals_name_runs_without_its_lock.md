# With GCC, a combiner that reads a global which has a local's name runs without its lock

- **Found by** a model that tried to break a new fix.
- **Showed as** wrong answer: see the case for its trigger.
- **Cause.** `is_own` in crates/compiler/src/gcc/posting/merges.rs takes any place for private if the function declares its name. It assumes that a global of that name is the reduction's own variable. `admits` in sections.rs then allows the load as an operand, since its target lies in another block.
- **Fix.** No operand of a merge may have a symbol for its address.
- **Test.** `tests/privileged/compiler/3_combiner_that_reads_a_global_with_a_locals_name_runs_without_its_lock`.
