# Under `restart`, a child that the program had left running was now and then killed as the job ended

- **Found by** an independent test of the command.
- **Showed as** a child whose work was never done, after status 0.
- **Cause.** A warden kills all that it has started when its head hangs up. The head does so as soon as it has heard of the last children, which may be before the warden has exited.
- **Fix.** A warden that is about to leave children running ignores the hangup.
- **Test.** `a_warden_that_is_slow_to_exit_spares_the_last_child` in `tests/tests/command/remote.rs`.
