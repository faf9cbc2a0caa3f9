# The runtime's own cache was taken for the program's file

- **Found by** killing a node under each of 15 small Python scripts, with a new build.
- **Showed as** status 70 in two of them: "another program has moved or removed /var/tmp/lockclock-0/atomics-…".
- **Cause.** The result of a library's scan was written through libc, which is trapped and logged. Its rename was a raw call, which is not.
- **Fix.** The write is a raw call too. 0.5.0 logged it as well, but went back all the same.
- **Test.** `tests/privileged/restart/1_first_job_after_an_installation_cannot_go_back_for_the_runtimes_own_cache`.
