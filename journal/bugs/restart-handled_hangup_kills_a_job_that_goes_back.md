# A SIGHUP that the program had handled or ignored killed the job when it went back

- **Found by** an independent test of the fixes to signals.
- **Showed as** status 129 after a failure, if the job went back to before the program had set its action.
- **Cause.** So that no handlerless SIGTERM be lost, every signal that asks for an end was given again at once, whether or not the program had a handler yet.
- **Fix.** A SIGHUP that has been passed on once is marked as replayed, and so is dropped where there is no handler. The cost is that a handlerless one can be lost if the job goes back before the program has died of it. A job that runs on was preferred to one that is killed.
- **Test.** `a_hangup_that_was_handled_spares_a_job_that_goes_back_to_before_its_handler` in `tests/tests/command/ending_signals.rs`.
