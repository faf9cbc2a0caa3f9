# The head of a job that restarts kept a low soft limit on open files

- **Found by** an independent test of the command.
- **Showed as** a job that could not start with a few descriptors for each machine, though the hard limit was high.
- **Cause.** The limit was raised only where nodes are started.
- **Fix.** The head raises it before it starts any warden.
- **Test.** `a_job_that_restarts_raises_its_limit_on_open_files_before_its_machines_meet` in `tests/tests/command/basics.rs`.
