# A job that was submitted from an interactive Slurm shell ran once on each machine

- **Found by** an independent test of the operator's tools.
- **Showed as** 16 results of 4 shots, with status 0.
- **Cause.** `SLURM_PTY_PORT` was taken to mean that the command was typed, but every step that is started from that shell inherits it.
- **Fix.** It counts only for a command that has a terminal, and that Slurm has not started itself.
- **Test.** `a_step_that_is_started_from_an_interactive_shell_runs_the_program_once` in `tests/tests/command/slurm.rs`.
