# SIGTERM waited a minute for a `main` that lacked a process

- **Found by** an independent test of shortages.
- **Showed as** a job that ended 62 s after the signal, under a low `ulimit -u`.
- **Cause.** Every thread had the signal blocked while the process waited to start its others.
- **Fix.** That wait looks for such a signal at each try. The program's own thread, which was not tried again at all, waits in the same way.
- **Test.** `tests/privileged/launch/3_sigterm_waits_a_minute_for_a_worker_that_lacks_a_process`.
