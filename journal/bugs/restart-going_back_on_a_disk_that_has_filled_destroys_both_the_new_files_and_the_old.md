# Going back on a disk that has filled removes the job's new files and then cannot put the old ones back, so both are gone

- **Found by** an independent test of `restart`.
- **Showed as** the title says. A job packed 20 gathers and removed the originals, and another program took the room. Going back removed the packed files, and stopped after 6 originals.
- **Cause.** The undoing removed first and wrote afterwards, and any error ended the job and its log.
- **Fix.** The room is checked first, old bytes come back before new ones go, and an error that may pass is waited out ([1701](../1701-old-bytes-first.md)).
- **Test.** `tests/privileged/restart/1_going_back_on_a_disk_that_has_filled_destroys_both_the_new_files_and_the_old`.
