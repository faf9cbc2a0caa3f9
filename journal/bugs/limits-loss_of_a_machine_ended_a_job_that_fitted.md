# The loss of one machine ended a job that wrote a fifth of its memory

- **Found by** a model that tested the limits of size.
- **Showed as** status 70, or the kernel's killing of a second machine, just after going back.
- **Cause.** Second copies were restored until no room was left for the nodes and workers. The nodes then spilled to machines as full as their own, and no copy was ever given up.
- **Fix.** The plan leaves room for running first, and a machine that still runs short sheds its second copies. See [3281](../3281-one-budget-for-each-machine.md).
- **Test.** `tests/privileged/limits/1_loss_of_one_machine_…`, and `pressure.rs` in the simulator.
- **Cost.** A job near its limit goes on with one copy of some shares a little sooner. It says so.
