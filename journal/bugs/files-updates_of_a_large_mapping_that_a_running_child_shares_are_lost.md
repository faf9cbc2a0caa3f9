# A program and its running child lost each other's updates of a mapping of over 256 MB

- **Showed as** 2 of 4 additions, and status 0.
- **Cause.** Passes over a mapping had a budget of time and size.
- **Fix.** The file is watched, and a pass is left out only while nobody else uses it ([entry 1341](../1341-watching-a-mapped-file.md)).
- **Test.** `a_running_child_takes_turns_at_a_mapping_of_any_size` in `tests/tests/threads/mapped_files.rs`.
