# A resumed rank's signal went to the rank itself, if its thread or child had been given its first id

- **Found by** an independent test of the fix by which a rank keeps its id, which had brought it in.
- **Showed as** a signal that the wrong thread handled, and a rank that killed itself.
- **Cause.** Every argument that was equal to the first id was taken for the rank.
- **Fix.** An id that a living thread or child has is left as it is, and libc's `raise` is told the real ids.
- **Test.** `a_thread_or_child_that_is_given_a_ranks_first_id_gets_its_own_signals` in `tests/tests/revival.rs`.
