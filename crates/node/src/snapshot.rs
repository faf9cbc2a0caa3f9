//! A node's state and figures at one moment: what `status`, `top` and the report are made from.

use crate::figures::Figures;
use crate::net::Contact;
use lockclock_memory::Address;
use lockclock_protocol::node::Status;
use lockclock_protocol::{CondId, LockId, Slot, WorkerId};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// One node at one moment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Snapshot {
    /// Which node.
    pub slot: Slot,
    /// The survey that asked, or `None` for the node's last word.
    pub round: Option<u64>,
    /// Its process.
    pub pid: u32,
    /// The job's members, as it knows them.
    pub status: Status,
    /// How many shards each of those members has a copy of.
    pub shards: Vec<usize>,
    /// What it has heard from each slot. Empty once it is a member.
    pub contacts: Vec<Contact>,
    /// Its running workers.
    pub workers: Vec<WorkerState>,
    /// Its workers whose processes are still being started.
    pub starting: usize,
    /// Whether it is waiting for its disk.
    pub writing: bool,
    /// The locks that its workers have waited for longest, in all.
    pub busiest: Vec<LockUse>,
    /// Its figures since it started.
    pub figures: Figures,
    /// Its own resident memory.
    pub resident_bytes: u64,
    /// The processor time that it has used itself.
    pub processor_time: Duration,
}

/// What a worker is doing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerState {
    /// Which worker.
    pub id: WorkerId,
    /// Its process.
    pub pid: u32,
    /// The locks that it holds.
    pub holds: Vec<LockId>,
    /// What it waits for, and for how long it has.
    pub waits: Option<(Wait, Duration)>,
    /// Whether that wait will end by itself.
    pub has_deadline: bool,
    /// Its requests so far.
    pub requests: u64,
}

/// Something that a worker has asked its node for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Wait {
    /// To be granted this lock.
    Lock(LockId),
    /// For its section under this lock to be saved.
    Save(LockId),
    /// To be woken from this condition variable.
    Signal(CondId),
    /// For the others at a barrier.
    Barrier,
    /// For this thread to end.
    Join(WorkerId),
    /// For the section to end in which another worker has written the bytes here, and handed them over.
    HeldBack(Address),
    /// For a page.
    Page,
    /// For its unlocked writes to reach their homes.
    Publication,
    /// To leave.
    Leave,
    /// For some other answer, which is on its way.
    Answer,
}

/// How much one lock has been used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockUse {
    /// Which lock.
    pub lock: LockId,
    /// The place in the program that has held it most, counted from the entry point, or zero.
    pub site: i32,
    /// How much longer that place has held it than all others, at least.
    pub lead: Duration,
    /// Times that it was granted.
    pub grants: u64,
    /// The sum of the waits for it.
    pub waited: Duration,
}

impl LockUse {
    /// A lock that has not been used.
    pub fn new(lock: LockId) -> Self {
        Self { lock, site: 0, lead: Duration::ZERO, grants: 0, waited: Duration::ZERO }
    }

    /// Counts the time for which a place has held the lock. This is Boyer and Moore's majority vote.
    pub fn vote(&mut self, site: i32, held: Duration) {
        if site == self.site {
            self.lead += held;
        } else if site != 0 {
            if held >= self.lead {
                self.site = site;
            }
            self.lead = self.lead.abs_diff(held);
        }
    }
}
