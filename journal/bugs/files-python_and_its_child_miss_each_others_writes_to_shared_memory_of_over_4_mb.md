# Python and its child missed each other's writes to shared memory of over 4 MB

- **Found by** an independent test of files and mappings.
- **Showed as** zeroes for the child's results, with status 0.
- **Cause.** Pipes and sockets kept only 4 MB of `/dev/shm` in step.
- **Fix.** The same as for other large mappings: objects of up to 256 MB have [an allowance](../1000-an-allowance-for-large-mappings.md). That entry says what is left.
- **Test.** `a_large_mapping_is_kept_in_step_with_a_child_that_stores_to_it_too` in `tests/tests/threads/endings.rs`, story `large-object`.
