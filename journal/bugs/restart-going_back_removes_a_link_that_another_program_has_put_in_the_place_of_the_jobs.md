# Going back removes a link that another program has put in the place of the job's

- **Found by** the random test of going back.
- **Showed as** lost data: see the case for its trigger.
- **Cause.** The log lacked a new link's text, so any link under a name that the job had filled passed for the job's.
- **Fix.** The text is logged before the call. Going back stops at a link whose text the job has neither written nor found.
- **Test.** `tests/privileged/restart/3_going_back_removes_a_link_that_another_program_has_put_in_the_place_of_the_jobs`.
