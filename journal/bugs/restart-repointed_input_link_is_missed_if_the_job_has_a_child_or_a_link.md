# Going back follows a link that was pointed at the next job's input, if the job has run any child or made any link

- **Found by** an independent test of the fixes to going back.
- **Showed as** the title says. The job printed the next job's result, with status 0.
- **Cause.** Any link or child in the log excused every name that led elsewhere.
- **Fix.** Each link on the way is recorded, and is excused only by its own name or time.
- **Test.** `a_link_to_an_input_is_excused_only_if_the_job_or_a_child_has_changed_that_link` in `tests/tests/restart.rs`.
