# A handled SIGINT killed a job that went back to before its handler

- **Found by** an independent test of signals and going back.
- **Showed as** status 130 after a machine had died. So did a SIGHUP that came while the job went back.
- **Cause.** It was given again at once, since no warden knew whether the program had had a handler.
- **Fix.** The steps by which the program gets ready for a signal are logged, and the signal waits for them ([1960](../1960-a-signal-waits-until-the-program-is-ready.md)).
- **Test.** `one_that_was_handled_waits_until_the_program_is_ready_again` and `a_hangup_that_comes_while_the_job_goes_back_waits_too` in `tests/tests/command/replayed_signals.rs`.
