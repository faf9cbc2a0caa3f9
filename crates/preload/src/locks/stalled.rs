//! Mutexes whose holder ended without unlocking them.
//!
//! The job treats that like a death: the section is discarded, and the lock is granted again. In one process
//! the mutex would stay locked, and a program can tell that without hanging: by trying it, or unlocking it.

use crate::base::commons::{List, Place, Record};
use crate::base::context::{in_program, me};
use lockclock::runtime;
use lockclock_protocol::LockId;

/// Beyond so many, such mutexes are simply free.
const MAX_STALLED: usize = 256;

// SAFETY: zeroes are an empty list.
static STALLED: Record<List<LockId, MAX_STALLED>> = unsafe { Record::at(Place::Stalled) };

/// Records the locks that this thread holds as it ends. Its last publication passes that on.
pub fn note_held() {
    let held = runtime::inspect(|worker| worker.held().collect::<Vec<_>>());
    for lock in held {
        runtime::warn(format_args!(
            "{} ended while it held the lock at {:#x}, so what it wrote under that lock is discarded; unlock it first",
            runtime::welcome().job.name_of(me()),
            lock.0.0
        ));
        STALLED.with(|stalled| _ = stalled.try_push(lock));
    }
}

/// Takes no lock until there is such a mutex in the job.
pub fn is_stalled(lock: LockId) -> bool {
    in_program() && !STALLED.glance_at(List::is_empty) && STALLED.with(|stalled| stalled.contains(&lock))
}

/// Makes a mutex an ordinary one again. False if it was one already.
pub fn revive(lock: LockId) -> bool {
    let was_stalled = is_stalled(lock);
    if was_stalled {
        STALLED.with(|stalled| stalled.retain(|other| *other != lock));
    }
    was_stalled
}
