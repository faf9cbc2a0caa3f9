# Going back misses a local edit of an input that is open for update

- **Found by** an independent test of going back.
- **Showed as** the edited byte's result, with status 0.
- **Cause.** Only a file that was open with `O_RDONLY` was hashed.
- **Fix.** So is one with `O_RDWR` ([971](../971-inputs-where-they-are-read-again.md)).
- **Test.** `an_input_that_is_open_for_update_is_compared_too` in `tests/tests/restart.rs`.
