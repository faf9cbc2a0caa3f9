# `doctor` says "Jobs will run" behind a firewall that blocks the port which the default mode needs

- **Found by** a model that tested how jobs are launched.
- **Showed as** a broken promise: see the case for its trigger.
- **Cause.** `DoctorOptions::examine` in crates/cli/src/doctor/mod.rs tries `cluster.addresses(1, port)`, and not the wardens' TCP port.
- **Fix.** `doctor` listens on the next port too, and tries it.
- **Cost.** None.
- **Test.** `tests/privileged/launch/3_doctor_passes_a_firewall_that_blocks_the_port_of_the_default_mode`.
