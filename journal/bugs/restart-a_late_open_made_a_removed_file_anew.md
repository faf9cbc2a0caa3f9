# A late `open` made a removed file anew

- **Found by** reading, while calls on a file server were being fenced.
- **Showed as** an empty file that the job had removed, with status 0, after a frozen machine had woken.
- **Cause.** An `open` with `O_CREAT` of a file that was there went by no bin, since it was taken to make nothing.
- **Fix.** It is made without `O_CREAT`. If the file has gone, the lease is looked at again first. Another user's file is still opened with it, since `fs.protected_regular` may refuse that.
- **Test.** `tests/privileged/restart/3_machine_that_freezes_as_it_opens_a_file_again_makes_that_anew`.
