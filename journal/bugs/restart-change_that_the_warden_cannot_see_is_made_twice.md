# A change to a file that the warden cannot see is made twice after a restart

- **Found by** a reading of the places where an error is dropped.
- **Showed as** a line that was appended twice, with status 0: after `prctl(PR_SET_DUMPABLE, 0)`, through an inherited descriptor of a file in a closed directory, and in a directory whose full name is longer than `PATH_MAX`.
- **Cause.** The recorder finds files through `/proc` and by their absolute names. It took any failure there to mean that the program's call would fail too, and recorded nothing.
- **Fix.** A change that the worker can make and the warden cannot find is irreversible, so a loss before the next checkpoint stops the job with the reason. Each recorded change costs a few more `stat` calls.
- **Test.** `a_change_that_the_warden_cannot_see_is_not_made_twice` in `tests/tests/restart.rs`.
