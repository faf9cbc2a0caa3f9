# Going back misses that an input was removed, if any child has run since the checkpoint

- **Found by** an independent test of going back.
- **Showed as** the default's result, with status 0.
- **Cause.** Any child excused any missing name, even one that had ended before the file was read.
- **Fix.** Only a child that has run since the reading does, or one that had made the file ([971](../971-inputs-where-they-are-read-again.md)).
- **Test.** `a_missing_input_is_put_down_to_a_child_only_if_one_had_made_it` in `tests/tests/restart.rs`.
