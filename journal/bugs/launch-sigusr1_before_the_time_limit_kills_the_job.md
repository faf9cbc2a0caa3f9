# SIGUSR1 before the time limit killed the job, and the program saved nothing

- **Showed as** status 138 with no message, whether the command or every process got the signal.
- **Cause.** The command, wardens and nodes had the default action for SIGUSR1 and SIGUSR2.
- **Fix.** They block both, and the command forwards each ([1370](../1370-user-signals.md)).
- **Tests.** `tests/tests/command/user_signals.rs`, and `the_warning_of_a_time_limit_reaches_the_program_once` under Slurm.
