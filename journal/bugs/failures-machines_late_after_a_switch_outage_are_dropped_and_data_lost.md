# Machines that were a little late after an outage were dropped

- **Found by** an independent test of machines' failures.
- **Showed as** lost ranks or lost data, when a switch's ports came back half a timeout apart.
- **Cause.** A voter counted half a timeout of silence while it had no lease.
- **Fix.** With its lease back it accuses nobody for a timeout, and for up to 2 s more after a long outage. A machine that really died then is dropped that much later.
- **Test.** `a_machine_that_is_a_little_late_after_an_outage_is_not_dropped` in `crates/sim/tests/scripted/promises.rs`.
