# The flag of a rank's second handler was never seen if two signals came together

- **Found by** an independent test of the changes to a rank's handlers.
- **Showed as** a silent hang of the rank that polled for it.
- **Cause.** After one handler's stores have been shown there is a rest, and a rank has no alarm to end that.
- **Fix.** A rank rests only after sixteen handlers in a row have come so close. The last stores of such a storm can still wait for its next handler or call.
- **Test.** `tests/privileged/failures/3_flag_of_a_ranks_second_handler_is_never_seen_if_two_signals_come_together`.
