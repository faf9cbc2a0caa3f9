# With `--rerun-children`, going back removes other jobs' results from a common folder, if a child has run since it was made

- **Found by** an independent test of `--on-failure restart`.
- **Showed as** the title says. The jobs of a survey each do `mkdir("results")` unless it is there. The one that made it runs a child, and loses a machine before its next checkpoint. In the control the folder is there beforehand.
- **Cause.** `clear` in `crates/cli/src/launch/restart/files/undoing.rs` removes it with all that it holds, for the sake of what the child may have written there. Nothing tells that from another job's files.
- **Fix.** What was made while no child ran is spared. The rest is set aside and not removed, and goes back at the job's end unless it has been made again ([850](../850-whose-files.md)).
- **Test.** `nor_is_it_moved_if_a_child_had_run_before` and `nor_is_it_lost_if_a_child_was_running` in `tests/tests/restart.rs`.
