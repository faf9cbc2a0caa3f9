# Output that cannot be written just after the program's end leaves the status at 0

- **Found by** an independent test of the launcher.
- **Showed as** the title says. Standard output is on a full disk, and a machine's last output reaches the command after another machine's news of the end. One lost packet on one ssh connection is enough; the script drops them for 0.15 s. Standard error says "cannot write the program's output: No space left on device", but the status is 0, and the result is gone.
- **Cause.** `Console::write` reports the failure as `Event::Signal(SIGPIPE)`. `Supervisor::handle` in crates/cli/src/launch/supervisor/mod.rs passes that to `end`, where the first word counts, so it is dropped once there is an ending. Only a signal that comes after the loop is caught, as `late`. By the source, SIGTERM in that time also kills ranks and drops output with status 0.
- **Fix.** A failed write or a signal replaces an ending whose status is 0.
- **Test.** `last_output_that_cannot_be_written_fails_the_job` in `tests/tests/command/remote.rs`.
