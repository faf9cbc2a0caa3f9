# A machine that was rejoining could stop the running job

- **Found by** an independent test of machines' failures.
- **Showed as** status 70 on every machine, with "UDP does not get through".
- **Cause.** Its launcher gave up just as its node was admitted, and the node then sent the order to stop as a member.
- **Fix.** An order that is about forming is sent in nobody's name, which members ignore.
- **Test.** `tests/privileged/failures/1_rejoining_machine_stops_running_job`.
