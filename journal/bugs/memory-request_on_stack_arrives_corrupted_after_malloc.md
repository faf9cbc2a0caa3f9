# A local array arrived with old bytes after a `malloc`

- **Found by** an independent test of the memory model.
- **Showed as** a cleared buffer whose bytes added up to 78.
- **Cause.** The frames of the depot's section were bound to the depot's lock. Where they had left a zero, `memset` changed nothing.
- **Fix.** What a release has of its worker's own stack counts as unlocked writes too. [Entry 701](../701-time-and-new-lives.md) has the cost.
- **Test.** `frames_of_the_runtimes_own_sections_do_not_show_in_a_later_local_array` in `tests/tests/threads/memory.rs`.
