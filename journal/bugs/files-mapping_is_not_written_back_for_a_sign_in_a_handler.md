# A mapping was not written back for a sign in a signal handler

- **Found by** a review of the limits that the documents admitted.
- **Showed as** a reader that found the old byte, with status 0.
- **Cause.** No pass was made in a handler, for fear that it had interrupted a call or another pass.
- **Fix.** Handlers wait during a pass anyway, and they adjourn the call that they have interrupted. So they now write back.
- **Test.** `a_handlers_sign_follows_the_stores_whatever_it_has_interrupted` in `tests/tests/threads/mapped_signs.rs`.
