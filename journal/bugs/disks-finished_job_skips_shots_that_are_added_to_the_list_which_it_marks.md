# A finished job skips shots that are added to the list which it marks

- **Found by** a model that tried to break a new fix.
- **Showed as** wrong answer: see the case for its trigger.
- **Cause.** A file that the job had written but not made was taken for a log, and could grow.
- **Fix.** A finished job runs anew if a file has grown that it has both read and written.
- **Test.** `tests/privileged/disks/2_finished_job_skips_shots_that_are_added_to_the_list_which_it_marks`.
