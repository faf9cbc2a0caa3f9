//! The cores that a worker may run on.

use super::program::program;
use lockclock::runtime;
use lockclock_sys::corner::is_binding_asked_for;
use rustix::process::getppid;
use rustix::thread::{sched_getaffinity, sched_setaffinity};

/// The cores of this machine that the job may use.
pub fn cores() -> u32 {
    sched_getaffinity(None).map_or(1, |cores| cores.count())
}

/// Those of all its machines.
pub fn processors() -> u32 {
    on_all_machines(cores())
}

/// The same, for a count of this machine's processors.
pub fn on_all_machines(here: u32) -> u32 {
    let job = &runtime::welcome().job;
    if job.crews.differ() { job.places() } else { here * u32::from(program().machines) }
}

/// Gives this worker back its node's cores. Each worker loads libgomp, and so all would be bound to the first.
pub fn undo_binding() {
    if is_binding_asked_for() {
        _ = sched_getaffinity(getppid()).and_then(|cores| sched_setaffinity(None, &cores));
    }
}
