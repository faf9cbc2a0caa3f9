# Python's `shutil.rmtree` failed after going back

- **Found by** an independent test of `restart`.
- **Showed as** "Cannot call rmtree on a symbolic link", if the checkpoint fell within that call.
- **Cause.** It compares a folder's `lstat` with the `fstat` of its descriptor, and the folder had come back with another inode in between.
- **Fix.** That one `fstat` is given the numbers of the `lstat`, if the name still leads to the descriptor's folder. To show old numbers in every `stat` would have needed all workers, listings and the runtime to agree on them.
- **Test.** `a_folder_that_has_come_back_as_a_copy_is_not_taken_for_a_link` in `tests/tests/revival.rs`.
