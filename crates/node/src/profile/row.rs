//! The sums for one location in the program.

use super::Cost;
use lockclock_protocol::Slot;
use lockclock_sys::channel::Site;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Faults that a row keeps. A further one counts for the one at the nearest address.
const MAX_FAULTS: usize = 256;

/// A location in the program.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Location {
    /// What happens there.
    pub kind: Kind,
    /// Its instruction, if that is known.
    pub site: Option<Site>,
}

/// What happens at a location. Scripts rely on these names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// An OpenMP region: its beginning, and all after its last inner barrier.
    Region,
    /// All that leads up to a barrier, but for sections and other calls.
    Barrier,
    /// The same up to a worker's end.
    End,
    /// A lock is taken and its section run, or some other call is made.
    Call,
    /// An atomic is changed, or a fence made.
    Atomic,
    /// The calls that an allocation makes.
    Allocation,
    /// Freed memory is discarded, at the `free` or at the next synchronisation.
    Discard,
    /// `main` runs alone, up to that site or else to its end.
    Serial,
    /// `main` faults while it runs alone.
    SerialFault,
    /// The workers stand still for a checkpoint.
    Checkpoint,
    /// No worker runs the program: the job or its threads are starting, have ended, or are being restarted.
    Outside,
}

/// One page fault.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Fault {
    /// The byte that it wanted.
    pub address: u64,
    /// The instruction that wanted it.
    pub site: Option<Site>,
}

/// The sums for a location.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Row {
    /// What held up the whole job, since `main` was alone or led an OpenMP team.
    pub of_job: Cost,
    /// What held up only some workers, counted once for each.
    pub of_workers: Cost,
    /// The time in faults, by a sample of them.
    pub faults: BTreeMap<Fault, u64>,
    /// The time spent waiting for a slower thread, by that thread's node.
    pub laggards: BTreeMap<Slot, u64>,
    /// The first lock that was taken here.
    pub lock: Option<u64>,
    /// How long all workers together held the locks that they took here.
    pub held: u64,
    /// Whether the program allocates memory here.
    pub allocates: bool,
    /// Whether the chunks of a loop that ends here have been dealt to whoever was free.
    pub is_dealt: bool,
}

impl Row {
    /// Adds another row's sums.
    pub fn merge(&mut self, other: Self) {
        self.of_job.add(&other.of_job, 1);
        self.of_workers.add(&other.of_workers, 1);
        other.faults.into_iter().for_each(|(fault, time)| self.add_faults(fault, time));
        other.laggards.into_iter().for_each(|(slot, time)| *self.laggards.entry(slot).or_default() += time);
        self.lock = self.lock.or(other.lock);
        self.held += other.held;
        self.allocates |= other.allocates;
        self.is_dealt |= other.is_dealt;
    }

    pub(super) fn add_faults(&mut self, mut fault: Fault, time: u64) {
        if self.faults.len() >= MAX_FAULTS {
            let neighbours =
                self.faults.range(..fault).next_back().into_iter().chain(self.faults.range(fault..).next());
            fault = *neighbours
                .min_by_key(|(other, _)| other.address.abs_diff(fault.address))
                .expect("the map is full")
                .0;
        }
        *self.faults.entry(fault).or_default() += time;
    }
}
