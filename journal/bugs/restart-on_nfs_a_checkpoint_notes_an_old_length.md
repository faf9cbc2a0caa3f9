# On NFS, a checkpoint noted the length that one machine had cached

- **Found by** reading what a checkpoint notes of open files, and then a test.
- **Showed as** a job that could not go back: "it is not as long as it was".
- **Cause.** A thread had the file open while another machine made it longer.
- **Fix.** Before a worker is saved, it renews each open file whose token it lacks.
- **Test.** `tests/privileged/restart/2_on_nfs_threads_share_open_files_across_going_back`.
