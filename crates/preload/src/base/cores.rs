//! The cores that a worker may run on.

use lockclock::runtime;
use rustix::process::getppid;
use rustix::thread::{sched_getaffinity, sched_setaffinity};
use std::env;
use std::sync::OnceLock;

/// With any of these set, libgomp binds the process to one core as it is loaded.
const BINDING_VARIABLES: [&str; 3] = ["OMP_PROC_BIND", "OMP_PLACES", "GOMP_CPU_AFFINITY"];

/// What [`of_real_machines`] gives.
static COUNT: OnceLock<Option<u32>> = OnceLock::new();

/// The cores of this machine that the job may use.
pub fn cores() -> u32 {
    sched_getaffinity(None).map_or(1, |cores| cores.count())
}

/// Those of all its machines.
pub fn processors() -> u32 {
    of_real_machines().unwrap_or_else(cores)
}

/// The same, if it has several that are not emulated.
///
/// A program may cut its work by that number in one thread, and find its part by it in another. So it is that of `main`'s start, though
/// the job has since gone back to a checkpoint on fewer machines.
pub fn of_real_machines() -> Option<u32> {
    let job = &runtime::welcome().job;
    *COUNT.get_or_init(|| job.dealing.total_cores().filter(|_| job.machines > 1))
}

/// Gives a new thread its creator's count.
pub fn adopt(count: Option<u32>) {
    COUNT.get_or_init(|| count);
}

/// Gives this worker back its node's cores. Each worker loads libgomp, and so all would be bound to the first.
pub fn undo_binding() {
    if BINDING_VARIABLES.iter().any(|name| env::var_os(name).is_some()) {
        _ = sched_getaffinity(getppid()).and_then(|cores| sched_setaffinity(None, &cores));
    }
}
