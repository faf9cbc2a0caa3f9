# By default, a job that filled three quarters of its machines ran out of memory

- **Found by** a model that tested the limits of size.
- **Showed as** status 70, or a node that the kernel killed, where `stop` finished.
- **Cause.** Nodes spilled to keep a quarter free for checkpoints, though the homes were as full. A spilled page takes more room than an owned one.
- **Fix.** For checkpoints a node gives up only copies. See [3281](../3281-one-budget-for-each-machine.md).
- **Test.** `tests/privileged/limits/1_by_default_a_job_that_fills_three_quarters_…`, and `nothing_is_spilled_to_leave_room_for_checkpoints` in the simulator.
- **Cost.** By default, a job that fills between 75% and 94% of one machine, and has only a few others, may go without checkpoints.
