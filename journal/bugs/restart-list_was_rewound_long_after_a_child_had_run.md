# Going back rewound the script's list, long after a child had run

- **Found by** an earlier check of going back, which left a case in `tests/known_bugs`.
- **Showed as** shots that the script did twice, with status 0.
- **Cause.** An offset that had once moved while a child ran counted as the job's for good.
- **Fix.** If only that speaks for it, and no child has run since the checkpoint, the undo log alone puts it back. To make it untouched again would have lost the reads of a child that is running at the failure. Going back over a child still rewinds it.
- **Test.** `a_list_that_has_once_moved_while_a_child_ran_is_not_rewound_under_the_script` in `tests/tests/revival/inherited_offsets.rs`.
