# A new file on a disk that not all machines share got its results twice

- **Found by** an independent test of the operator's tools.
- **Showed as** one line twice, with status 0, after the machine that had made the file died.
- **Cause.** A lost machine's folder counted as shared only if every member saw it. Otherwise its new files were taken to have gone with it.
- **Fix.** The job stops with the file's name if a member finds one there that may be the same: its folder is seen by another member too, or it is newer than the job and no living machine has written it.
  Removing it could take an unrelated file. One that only a single survivor sees, and has written too, is still taken for that survivor's own.
- **Test.** `tests/privileged/restart/2_file_on_a_disk_that_only_some_machines_share_is_appended_twice`.
