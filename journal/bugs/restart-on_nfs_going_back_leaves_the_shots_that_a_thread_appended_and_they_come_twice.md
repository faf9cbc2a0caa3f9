# On NFS, going back leaves the shots that a thread appended, and they come twice

- **Found by** an independent test of `restart`.
- **Showed as** the title says. An append was not undone, and was made again, with status 0.
- **Cause.** The machine that put the file back had its length at the checkpoint in its cache, and so found nothing to cut.
- **Fix.** Each warden asks the server about every logged name before it checks or undoes anything, and again before its workers start.
- **Test.** `tests/privileged/restart/1_on_nfs_going_back_leaves_the_shots_that_a_thread_appended_and_they_come_twice`.
