# After a move, a file that a child had staged was another machine's leftover

- **Found by** a model that tested the operator's tools.
- **Showed as** a wrong sum with status 0, after `main`'s machine had been drained.
- **Cause.** A reading counted only until the next checkpoint, and a drain takes one.
- **Fix.** A file on a machine's own disk that is younger than the job, or is read in two intervals in a row, is logged again in each. A drain is refused if the next machine lacks it. After a failure the job stops only if the reader opens an older namesake with other bytes. To count such a file as written would have stopped every job that once read a child's scratch file.
- **Test.** `privileged/restart/2_file_that_a_child_has_staged_on_the_own_disk_is_an_old_one_after_a_move`.
- **Cost.** On several machines, a record and a sampling of each such file at each checkpoint. A file that is older than the job and was read in only one interval is still forgotten.
