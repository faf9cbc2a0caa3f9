# A child's change to a large renamed file was made twice

- **Found by** an earlier check of going back, which left a case in `tests/known_bugs`.
- **Showed as** a shot that was added twice under `--rerun-children`, with status 0.
- **Cause.** The undo log has no copy of such a file, and a change while a child ran was excused all the same.
- **Fix.** That excuse no longer holds for it, unless a child has made it, so the job stops with its files untouched (`files/foreign.rs`). It costs the way back of a job whose child could have made its change twice. A copy before each child lost, since every job that renames a large result and runs a child would pay for it.
- **Test.** `a_childs_change_to_a_large_renamed_file_is_not_made_twice` in `tests/tests/restart.rs`.
