# A flag or a signal handed over only a part of what came before it

- **Found by** reading the exceptions that the documents admitted.
- **Showed as** an old precision of `std::cout` or lines out of order after a plain flag, and as a rank's stale data after its handler had run.
- **Cause.** Settings were posted, and unlocked output was sent, only at calls. A rank looked for news after `sigwait`, and not before a handler.
- **Fix.** [Changes are deposited whenever stores are shown, and the buffers have no room](../2681-settings-and-output-at-a-plain-flag.md). A rank looks for news before the handler of another process's signal.
- **Test.** `a_flag_that_unmarked_code_sets_hands_over_settings_and_unlocked_output`, and `by_a_handler` in `tests/programs/ranks/hand_overs.c`.
