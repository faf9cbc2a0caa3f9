# Going back on a file server stops halfway, and hides a renamed folder whose file was replaced

- **Found by** a model that tested going back.
- **Showed as** status 70 and "another program has written to it meanwhile", in a job that was alone on the imitation of NFS. The folder stayed in a `.lockclock-back-*`.
- **Cause.** Undoing the rename took the new file along to the old name. Where inodes tell nothing, the judge knew a file only by the names that the job had given it.
- **Fix.** `Lives::brought_to` follows a name through the logged renames of its folders, and the judge tries those files too. It reads only the log, so an attempt that is begun again finds the same, which a list kept by `move_back` would not.
- **Test.** `tests/privileged/restart/2_going_back_on_a_file_server_stops_halfway_and_hides_a_renamed_folder_whose_file_was_replaced`.
- **Cost.** One pass over the renames for each check that would otherwise have failed.
