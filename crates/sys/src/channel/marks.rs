//! What a worker tells its node of how it spends its time, for `--trace` and `--profile`.
//!
//! Marks have a ring of their own, which the node empties when it likes. They wake nobody, a worker never waits
//! for room there, and those of a worker that is killed can still be read.

use super::Garbled;
use super::frames::Outbox;
use super::ring::Ring;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::time::Duration;

/// More than the longest mark takes in a ring, which is one with a path.
const MARK_BYTES: usize = 4200;

/// Which marks a node wants of its workers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Wanted {
    /// None.
    Nothing,
    /// Their states.
    States,
    /// Also their sites and notes.
    Sites,
}

/// Something that has happened to a worker.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    /// In nanoseconds, by [`Mark::clock`].
    pub time: u64,
    /// What the node has sent and received so far.
    pub flow: Flow,
    /// What has happened.
    pub change: Change,
}

impl Mark {
    /// The time in nanoseconds, by a clock that is the same for all processes of one machine.
    pub fn clock() -> u64 {
        Duration::try_from(clock_gettime(ClockId::Monotonic)).unwrap_or_default().as_nanos() as u64
    }

    /// A mark for a state that begins now.
    pub fn now(state: State, flow: Flow) -> Self {
        Self { time: Self::clock(), flow, change: Change::State(state, None) }
    }
}

/// Bytes that a node has exchanged with others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Flow {
    /// Before sealing.
    pub sent: u64,
    /// Likewise.
    pub received: u64,
}

/// What a mark says.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// The worker is in this state until the next, because of that place in the program.
    State(State, Option<Site>),
    /// Its state is as it was.
    Note(Note),
}

/// An instruction of the program. It is the same in every worker, wherever the file is loaded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Site {
    /// As in a [`Note::File`].
    pub file: u32,
    /// Its address, as the file counts them.
    pub offset: u32,
}

/// What a profile must know besides a worker's states.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Note {
    /// The worker begins an OpenMP region.
    Region {
        /// The region's body.
        site: Option<Site>,
        /// If so, it has yet to pass the barrier that sets the others going.
        is_leader: bool,
    },
    /// The region that it led is over.
    RegionEnd,
    /// The number of threads that it has created and not joined has changed. OpenMP's are forgotten when a region begins.
    Threads {
        /// The new number.
        count: u32,
        /// Where it is about to create one.
        site: Option<Site>,
    },
    /// It is an OpenMP thread that waits for a region.
    Idle,
    /// It leaves a loop whose chunks have gone to whoever was free.
    Dealt,
    /// It begins or ceases to stand still for a checkpoint.
    Paused(bool),
    /// The program is given some memory.
    Allocation {
        /// Where it asked, and from where that function was called, since many programs wrap `malloc`.
        sites: [Option<Site>; 2],
        /// The addresses.
        range: Range<u64>,
    },
    /// Names an executable or a library.
    File {
        /// Its number in sites.
        file: u32,
        /// Its path.
        path: String,
    },
}

/// What a worker is doing. Locks and condition variables are named by their addresses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum State {
    /// Its process is starting, and has not yet joined the job.
    Starting,
    /// It runs the program's code, and holds no lock.
    Computing,
    /// It runs the program's code, and holds so many locks.
    InSection(u32),
    /// A load from this address has faulted.
    ReadFault(u64),
    /// A store to this address has faulted.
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
    Barrier {
        /// The same for all members of this meeting, and one more at their next.
        episode: u64,
        /// How many they are.
        members: u32,
    },
    /// It passes on its unlocked writes.
    Publish,
    /// It creates a thread.
    Create,
    /// It waits for a thread to end.
    Join,
    /// It is leaving the job.
    Leave,
    /// It waits for freed memory to be discarded.
    Discard,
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
    pub fn mark(&mut self, ring: &Ring, change: Change, flow: Flow) -> Result<(), Garbled> {
        let change = match self.outbox.room(ring)? / MARK_BYTES {
            0 => return Ok(()),
            1 => Change::State(State::Unrecorded, None),
            _ => change,
        };
        self.outbox.push(&Mark { time: Mark::clock(), flow, change });
        self.outbox.flush(ring).map(drop)
    }
}
