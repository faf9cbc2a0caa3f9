//! The node's clock.

use lockclock_protocol::Time;
use rustix::time::{ClockId, clock_gettime};
use std::time::Duration;

/// The time, by a clock that runs on while the process is stopped or the machine suspended.
///
/// Leases depend on reading it *after* taking an input. A time read before a pause and used after it
/// would make a request that came late look as if it had come within the lease.
pub fn now() -> Time {
    let time = clock_gettime(ClockId::Boottime);
    Time(time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1000)
}

/// The processor time that this process has used.
pub fn processor_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("that clock starts at zero")
}
