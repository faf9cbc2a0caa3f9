# A script's signal to its parent was lost if its thread had ended

- **Found by** following a lead from an independent test of the command.
- **Showed as** a handler that never ran, after `kill $PPID` in a script that a thread had started before it returned.
- **Cause.** The thread's process stays for its children, with all signals blocked, and passed only `SIGCHLD` and its timers' signals on to `main`.
- **Fix.** It also passes on the seven usual signals, if a child of its own has sent them. Those of anyone else are not, since a terminal or a scheduler signals `main`'s process too, and the program would get them twice.
  So a signal that the script sends through another process, such as `/bin/kill`, is still lost, which LIMITS.md says.
- **Test.** `a_script_that_outlasts_its_thread_signals_the_program_as_its_parent` in `tests/tests/threads/endings.rs`.
