# One empty machine had an unreadable checkpoint erased

- **Found by** a model that tested the disks.
- **Showed as** a run from the start, on four machines in place of three, that replaced every file of the checkpoint.
- **Cause.** The empty machine offered the job's start, which was barred only if some machine had read a file's header.
- **Fix.** The census of [3200](../3200-starting-afresh.md).
- **Test.** `a_checkpoint_that_cannot_be_read_is_not_replaced_though_one_machine_has_nothing`.
