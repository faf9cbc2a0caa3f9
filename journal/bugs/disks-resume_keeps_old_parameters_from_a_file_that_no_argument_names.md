# `--resume` keeps old parameters from a file that no argument names

- **Found by** a reading of LIMITS.md.
- **Showed as** the old answer, with status 0.
- **Cause.** Only what arguments name was compared.
- **Fix.** So are the older inputs in the working directory that nobody changed while the job ran ([1982](../1982-where-a-command-leads.md)).
- **Test.** `an_input_that_no_argument_names_counts_unless_others_keep_it_up` in `tests/tests/disk/premises.rs`.
