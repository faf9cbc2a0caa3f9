# A child's files survived going back if another machine had made their folder

- **Found by** an independent test of the fixes to going back. The fix for other jobs' common folders had brought it in.
- **Showed as** sums that commands had added to twice.
- **Cause.** A machine recorded a child again only if it had itself learnt a name since the last, so later folders seemed to have had none.
- **Fix.** Every child is recorded, at the cost of a round of the wardens for each.
- **Test.** `a_childs_folder_goes_back_though_another_machine_has_made_it` in `tests/tests/restart.rs`.
