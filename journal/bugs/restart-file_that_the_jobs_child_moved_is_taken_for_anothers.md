# With `--rerun-children`, a result that the job's own child has moved into place keeps it from going back

- **Found by** an independent test of the fixes to going back.
- **Showed as** the title says. The program removes the last run's `result`, writes `result.part` for a few seconds, and calls `system("mv result.part result")`. That may well be run twice. Then a machine dies. - **Seen:** status 70, "another program has made a new .../result since then".
- **Cause.** `check_nothing_is_delivered` in `files/checks.rs` asks `ChildTimes::may_have_made`, which looks at the file's birth. The job made this file before the child began. By the code `check_inputs` has the same gap, for `mv` and `cp -p`.
- **Fix.** A rename during a child's time counts as the child's.
- **Test.** `nor_is_what_a_child_has_drafted_linked_or_moved` in `tests/tests/restart.rs`.
