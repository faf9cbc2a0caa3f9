# A running child that was cued by a file missed the stores to a mapping

- **Found by** reading the list of calls that kept a mapping in step.
- **Showed as** an old byte, with status 0.
- **Cause.** Only calls on pipes, sockets, locks and signals were on that list.
- **Fix.** Every call counts that the table does not except ([1440](../1440-any-call-may-tell-a-child.md)).
- **Test.** `a_child_and_the_program_may_cue_each_other_by_any_change_to_a_file` in `tests/tests/threads/mapped_files.rs`.
