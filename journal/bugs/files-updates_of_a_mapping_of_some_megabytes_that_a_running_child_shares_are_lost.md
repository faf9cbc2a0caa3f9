# A program and its running child lost each other's updates of a mapping of 2 MB

- **Found by** an independent test of files and mappings.
- **Showed as** 50 of 100 additions, with status 0.
- **Cause.** Only 1 MB of mapped files was kept in step at pipes and locks.
- **Fix.** Mappings of up to 256 MB have an allowance of time, which is renewed while both sides store. [Entry 1000](../1000-an-allowance-for-large-mappings.md) has its cost, and what is left.
- **Test.** `a_large_mapping_is_kept_in_step_with_a_child_that_stores_to_it_too` in `tests/tests/threads/endings.rs`.
