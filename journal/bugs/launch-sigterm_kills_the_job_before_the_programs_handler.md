# SIGTERM killed the job before the program's handler could save its work

- **Found by** an independent test of the command.
- **Showed as** status 143, with nothing saved.
- **Cause.** The command killed all its processes at SIGTERM, SIGINT and SIGHUP.
- **Fix.** It [passes them on](../1740-signals-that-ask-for-an-end.md).
- **Test.** `those_for_the_command_are_passed_on` and the others in `tests/tests/command/ending_signals.rs`.
