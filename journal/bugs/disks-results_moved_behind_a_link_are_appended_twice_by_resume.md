# If a folder of results was moved behind a link, `--resume` appended to its files again

- **Found by** an independent test of the operator's tools.
- **Showed as** a line that was there twice, with status 0.
- **Cause.** A name that leads through a link counted as free, which suits only a link that going back removes.
- **Fix.** If the link is not the job's or a child's, the job stops and names it, before it changes anything.
- **Test.** `a_folder_that_has_been_moved_behind_a_link_is_not_passed_over` in `tests/tests/restart.rs`.
