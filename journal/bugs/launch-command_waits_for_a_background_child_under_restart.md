# Under `restart`, the command does not return while a child that the program left in the background lives

- **Found by** an independent test of the command.
- **Showed as** the title says. The program ran `system("daemon &")` and ended, under `restart` or over ssh.
- **Cause.** The job's output is read to its end, and the child holds it open.
- **Fix.** Processes are left behind at both ends of the connection, which show the child's output ([851](../851-what-a-job-leaves-behind.md)).
- **Test.** `the_command_returns_while_a_child_lives_and_its_output_still_comes` in `tests/tests/command/remote.rs`.
