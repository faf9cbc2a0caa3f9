# An inner mutex missed what a rank's thread had stored during another's section

- **Found by** an independent test of the client interfaces.
- **Showed as** a stale result behind a flag, under `auto` with `continue` or `--data`.
- **Cause.** The store was bound to the other thread's lock, and only an outermost unlock made up for that.
- **Fix.** Every unlock of such a rank publishes. An inner one holds nothing back for that.
- **Test.** `an_inner_mutex_passes_on_what_was_stored_during_anothers_section` in `tests/tests/ranks/waiting_threads.rs`.
