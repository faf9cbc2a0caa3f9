//! What a worker tells its node of how it spends its time, for `--trace`.
//!
//! Marks have a ring of their own, which the node empties when it likes. They wake nobody, a worker never waits
//! for room there, and those of a worker that is killed can still be read.

use super::Garbled;
use super::frames::Outbox;
use super::ring::Ring;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// More than the longest mark takes in a ring.
const MARK_BYTES: usize = 64;

/// From this moment until its next mark, a worker is in this state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    /// In nanoseconds, by [`Mark::clock`].
    pub time: u64,
    /// What it begins to do.
    pub state: State,
}

impl Mark {
    /// The time in nanoseconds, by a clock that is the same for all processes of one machine.
    pub fn clock() -> u64 {
        Duration::try_from(clock_gettime(ClockId::Monotonic)).unwrap_or_default().as_nanos() as u64
    }

    /// A mark for a state that begins now.
    pub fn now(state: State) -> Self {
        Self { time: Self::clock(), state }
    }
}

/// What a worker is doing. Locks, condition variables and pages are named by their addresses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum State {
    /// Its process is starting, and has not yet joined the job.
    Starting,
    /// It runs the program's code, and holds no lock.
    Computing,
    /// It runs the program's code, and holds a lock.
    InSection,
    /// A load from this page has faulted.
    ReadFault(u64),
    /// A store to this page has faulted.
    WriteFault(u64),
    /// It waits for this lock, or tries it.
    Acquire(u64),
    /// It waits for its section under this lock to be saved.
    Unlock(u64),
    /// It waits on this condition variable, and then for its mutex.
    Wait(u64),
    /// It signals this condition variable.
    Signal(u64),
    /// It is at a barrier.
    Barrier,
    /// It passes on its unlocked writes.
    Publish,
    /// It creates a thread.
    Create,
    /// It waits for a thread to end.
    Join,
    /// It is leaving the job.
    Leave,
    /// It makes some other call, such as one for a region.
    OtherCall,
    /// Its marks came faster than they were taken, and some are missing.
    Unrecorded,
    /// Its process has ended.
    Ended,
}

/// The worker's end of its ring of marks.
#[derive(Default)]
pub(super) struct Marker {
    outbox: Outbox,
}

impl Marker {
    /// The last room in the ring goes to a mark which says that the following ones are missing.
    pub fn mark(&mut self, ring: &Ring, state: State) -> Result<(), Garbled> {
        let state = match self.outbox.room(ring)? / MARK_BYTES {
            0 => return Ok(()),
            1 => State::Unrecorded,
            _ => state,
        };
        self.outbox.push(&Mark::now(state));
        self.outbox.flush(ring).map(drop)
    }
}
