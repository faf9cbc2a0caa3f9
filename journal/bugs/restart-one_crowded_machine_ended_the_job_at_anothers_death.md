# One crowded machine ended a job under `restart` when another died

- **Found by** giving each machine a `/proc/meminfo` of its own. The tests had made all short alike.
- **Showed as** status 70: "needs 2.0 MiB more of memory for its part of the checkpoint, and has 0 B to spare", while three machines had 15 GB free.
- **Cause.** `choose_runners` was not told of the machines' room, and a spare did not report its own.
- **Fix.** Runners are chosen within their room ([2501](../2501-a-crowded-machine-runs-nothing.md)).
- **Test.** `one_crowded_machine_stops_no_job` in the simulator, and `a_crowded_machine_leaves_its_part_to_those_that_have_room` in `tests/tests/restart.rs`.
