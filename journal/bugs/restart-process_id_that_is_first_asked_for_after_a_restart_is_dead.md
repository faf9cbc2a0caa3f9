# A process id that was first asked for after a restart was dead

- **Found by** an independent test of `restart`.
- **Showed as** a missing entry in `/proc`, and a `kill` by another program that failed.
- **Cause.** A threads program always kept its first id.
- **Fix.** It [takes the new one](../1362-ids-and-users-after-going-back.md) unless a thread had asked.
- **Test.** `threads_keep_theirs_if_any_had_asked_for_it_and_otherwise_take_mains_new_one` in `tests/tests/revival.rs`.
