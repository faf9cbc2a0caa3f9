# A resume kept a variable whose name Python computes

- **Found by** a model that tested the disks.
- **Showed as** the old value of `SHOT_7`, without a word.
- **Cause.** Python copies all variables at its start, so only names that a script has whole could count.
- **Fix.** A string that begins as the name does, and goes on with `%`, `{` or its end, counts too. A name with no such beginning still passes: only a change to the interpreter could see a look into its own dictionary. A finished job runs anew for any changed variable.
- **Test.** `privileged/disks/3_resume_names_a_changed_variable_whose_name_python_computes`, and `or_if_python_may_have_read_a_variable_that_has_changed`.
