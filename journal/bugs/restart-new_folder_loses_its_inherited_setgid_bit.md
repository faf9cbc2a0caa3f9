# Under `restart`, a new folder loses its inherited setgid bit, and its files get the wrong group

- **Found by** an independent test of `restart`.
- **Showed as** the title says. A new folder had mode 775 for 2775, and its files the user's own group.
- **Cause.** The sticky mark of a claim is taken off by `chmod`, at which Linux clears setgid unless the caller is in the folder's group.
- **Fix.** Such a folder is not marked. If its machine is lost within that `mkdir`, going back takes it for the job's.
- **Test.** `tests/privileged/restart/3_new_folder_loses_its_inherited_setgid_bit`.
