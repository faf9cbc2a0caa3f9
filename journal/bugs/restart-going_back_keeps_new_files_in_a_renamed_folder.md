# Going back kept new files in a renamed folder

- **Found by** an independent test of the fixes to going back. Undoing renames by renames had brought it in.
- **Showed as** a result that came twice, in a file that had been made after its folder was renamed.
- **Cause.** The folder went back with all that it held, to names that were in no record. An empty file in it likewise kept what had been written under its new name.
- **Fix.** What is logged only under the new name is removed first, and every file that is renamed counts as rewritten.
- **Test.** `random_changes_to_trees_of_files_are_put_back` in `tests/tests/restart.rs`.
