# A job never ends if its command inherits an ignored SIGCHLD

- **Found by** an independent test of the launcher.
- **Showed as** the title says. `lockclock run` is started by a parent that has set SIGCHLD to `SIG_IGN`, as daemons and workflow scripts do. That survives `exec`. A threads program prints its answer and returns, and the job then stands for ever, also under `restart`. So does a job of ranks in which one fails; one in which all succeed ends 12 s late. Natively the program runs as usual. It is silent. It showed in 3 of 3 runs. With the default disposition, 0 of 3.
- **Cause.** The kernel reaps the workers itself, so `waitpid` in `Workers::reap` (crates/node/src/workers.rs) gives `ECHILD`, which `.ok()??` takes for "still running". `listen` in crates/cli/src/launch/nodes/local.rs likewise never reports a node as gone.
- **Fix.** The command sets SIGCHLD to its default before anything else.
- **Test.** `a_job_ends_though_its_command_inherits_an_ignored_sigchld` in `tests/tests/command/surroundings.rs`.
