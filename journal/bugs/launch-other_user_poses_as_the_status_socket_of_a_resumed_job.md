# Another user could pose as the status socket of a job that was resumed

- **Found by** an independent test of the command.
- **Showed as** a worker that read that user's words at `$LOCKCLOCK_STATUS`, after a warning that it might be unable to read the status.
- **Cause.** If the name was taken, new workers were given another. Revived ones have the old in their memory.
- **Fix.** The job stops, as for a port that is in use, and keeps its checkpoint on disk. It does so too if the name's holder does not listen within 5 s, since that may begin to later.
  Changing the name in a worker's memory would miss the program's own copies of it.
- **Cost.** Another user of a machine can make a restart fail in this way, as by taking a port.
- **Test.** `nor_while_something_else_has_the_name_of_its_status_socket` in `tests/tests/disk/checkpoints.rs`, and `tests/privileged/launch/3_other_user_poses_as_the_status_socket_of_a_resumed_job`.
