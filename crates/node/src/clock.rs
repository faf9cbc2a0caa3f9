//! The node's clock.

use lockclock_protocol::Time;
use rustix::time::{ClockId, clock_gettime};
use std::time::Duration;

/// The time, by a clock that runs on while the process is stopped or the machine suspended.
///
/// Leases depend on reading it *after* taking an input. A time read before a pause and used after it
/// would make a request that came late look as if it had come within the lease.
pub fn now() -> Time {
    Time(0) + read(ClockId::Boottime)
}

/// The processor time that this process has used.
pub fn processor_time() -> Duration {
    read(ClockId::ProcessCPUTime)
}

fn read(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().expect("these clocks start at zero")
}
