# Under `restart` the command swallows standard input that the program never reads, so a shell's loop ends after one turn

- **Found by** an independent test of the command.
- **Showed as** the title says. `while read shot; do lockclock run --on-failure restart -- ./solver $shot; done < shots`. No fault is needed. By the code, every job over ssh does it too, as ssh itself does.
- **Cause.** `input::read` in `crates/cli/src/launch/restart/input.rs` reads up to 256 MB as soon as the job starts. `forward_input` in `launch/nodes/ssh.rs` reads a megabyte ahead.
- **Fix.** A file, or a pipe's first piece, is only looked at, and at the end the command takes what the program has read ([851](../851-what-a-job-leaves-behind.md)).
- **Test.** `input_that_the_program_has_not_read_is_left_for_the_shell` in `tests/tests/command/remote.rs`.
