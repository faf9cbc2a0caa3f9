# A rename on a file server freed its old name before it filled the new one

- **Found by** a model that tested the day's changes to files, before any release had this.
- **Showed as** lost updates under a lock file (58 of 98 were left), 40 tables made for 20, and a file stranded in a hidden folder by an `rmdir`. No machine had failed, and each job ended with 0.
- **Cause.** To fence it, a rename went into a gate and out again. Between the two the file had neither name.
- **Fix.** A rename or a removal is one request again ([3263](../3263-a-rename-stays-one-request.md)).
- **Test.** `1_rename_on_a_file_server_frees_a_lock_file_early_and_loses_another_programs_update`, `1_thread_that_takes_or_lists_a_renamed_files_old_name_misses_the_new_one` and `2_rmdir_during_a_rename_on_a_file_server_strands_the_file_in_a_hidden_folder` in `tests/privileged/files`.
- **Cost.** A machine that falls silent within such a call stops the job, as in 0.5.0.
