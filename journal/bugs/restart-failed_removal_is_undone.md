# Going back removed another program's file where the job had failed to remove one

- **Found by** reading the recorder.
- **Showed as** a file of another program's that was gone after a restart.
- **Cause.** An `unlink`, `rename` or `chmod` of a free name recorded that nothing was there, and going back made it so.
- **Fix.** A call that needs what is not there records nothing.
- **Test.** `nor_is_a_file_that_it_has_made_where_the_job_had_found_none` in `tests/tests/restart.rs`.
