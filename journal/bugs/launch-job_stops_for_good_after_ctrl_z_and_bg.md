# After Ctrl-Z and `bg`, a job over ssh or under `restart` stops again at once, though it reads no input

- **Found by** an independent test of the launcher.
- **Showed as** the title says. Start `lockclock run --on-failure restart`, or `--hosts`, at a terminal; press Ctrl-Z; type `bg`. The script does that on a pseudo-terminal. The command is stopped by SIGTTIN and stays so. With emulated machines the whole job stops with it. Only the shell says "Stopped".
- **Cause.** `forward_input` in crates/cli/src/launch/nodes/ssh.rs, and `read` in crates/cli/src/launch/restart/input.rs, always have a read of the terminal pending, and ask only once, at the start, whether they are in the background. By the same test, a job that is started with `&` and brought back with `fg` never gets any input, nor its end (read, not run).
- **Fix.** The reading thread blocks SIGTTIN, and waits while the command is in the background. So a job that is brought to the foreground gets its input too.
- **Test.** `a_job_goes_on_after_ctrl_z_and_bg` in `tests/tests/command/surroundings.rs`.
