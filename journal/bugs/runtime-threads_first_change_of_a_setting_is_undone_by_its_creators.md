# A new thread's change of a setting is undone by what its creator had set

- **Found by** the test of `getopt`'s turns.
- **Showed as** a thread that set the locale and `optind`, wrote to its standard error, and found `main`'s values again. Nothing was said.
- **Cause.** The creator's settings were captured before it had posted their last changes. So the new thread took those posts for news, and followed them over its own unposted ones.
- **Fix.** A creator posts and follows before its settings are captured.
- **Test.** `what_a_thread_sets_is_not_undone_by_what_its_creator_had_set` in `tests/tests/threads/libcs_state.rs`.
