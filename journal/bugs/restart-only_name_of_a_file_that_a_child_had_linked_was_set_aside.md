# The only name of a file that a child had linked was set aside

- **Found by** a model that tested children's files.
- **Showed as** a survey that was in neither folder after `ln` and `rm`, with status 0.
- **Cause.** The watcher knew only the new name of a `link`, so the file passed for the child's product. Links and empty folders that a child had renamed met the same.
- **Fix.** The old name counts as read, for all of these. A rename that is about to fail, as by `mv -n`, no longer makes its target a product, which the random test found.
- **Test.** `revival/undoing.rs`: `what_a_child_has_given_a_new_name_is_not_set_aside_once_it_lacks_its_old_one`.
- **Cost.** A file that a watched child links is hashed, as one that it renames is.
