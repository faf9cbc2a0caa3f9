# A command that was killed before its job had formed was replaced by its loop's next

- **Found by** an independent test of `--host-index`.
- **Showed as** a total of 12 for 3, with status 0. So it was if the command had given up waiting.
- **Cause.** A command that differed from its machine's last waited only for a job that had formed.
- **Fix.** It forms no job with a command that still has what it has left behind. That one ends with 70 ([1941](../1941-what-a-loop-gives-its-commands.md)).
- **Test.** `loops::a_command_that_is_killed_before_its_job_forms_is_not_replaced_by_the_next` and `nor_is_it_in_a_job_that_restarts`.
