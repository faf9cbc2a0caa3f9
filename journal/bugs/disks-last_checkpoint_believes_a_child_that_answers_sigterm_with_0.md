# The last checkpoint believed a child that answered SIGTERM with status 0

- **Found by** reading the code.
- **Showed as** a resumed job that ended with 0 and lacked the child's file.
- **Cause.** Only failures were put down to the signal.
- **Fix.** Status 0 from a child that has a handler spoils the checkpoint too: from 2 s before the signal on if the job can go back, and otherwise from 250 ms before. A command in the background counts as if it had failed. A job that cannot go back is then not resumable, though the child may have done its work.
- **Test.** `nor_is_that_of_a_child_whose_handler_exits_with_0` in `tests/tests/disk/checkpoints.rs`.
