# On NFS going back leaves new HDF5 files empty

- **Found by** an independent test of files.
- **Showed as** shots that counted as done and had no bytes, with status 0.
- **Cause.** A new file that the job had written under its own lock might have waiters, of which a file server tells nothing. So every such file was kept, empty.
- **Fix.** It stays only if another program is seen to have its lock, or to have it open on this machine.
- **Test.** `tests/privileged/restart/1_on_nfs_going_back_leaves_new_hdf5_files_empty_and_their_shots_count_as_done`.
