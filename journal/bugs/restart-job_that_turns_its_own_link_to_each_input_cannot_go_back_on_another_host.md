# A job that pointed its own link at each input in turn could not go back on another host

- **Found by** an independent test of how inputs are compared.
- **Showed as** status 70 for a sound job, after a machine had died.
- **Cause.** There the name was followed as it led just then, before the link had been put back.
- **Fix.** If a link on the way is the job's own, the file that it led to is compared.
- **Test.** `tests/privileged/restart/2_job_that_turns_its_own_link_to_each_input_cannot_go_back_on_another_host`.
