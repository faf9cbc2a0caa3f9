//! Tells the user when an unlock has passed on less than POSIX would. A node gives each warning once.

use crate::context::{Context, Event};
use crate::{LockId, WorkerId};
use rustc_hash::{FxHashMap, FxHashSet};

/// Mutexes that are remembered for one worker between two publications. Beyond it, every mutex is suspected.
const MAX_WITHHOLDING: usize = 1 << 16;

#[derive(Default)]
pub(super) struct Warnings {
    /// The mutexes that each worker has unlocked without passing on unlocked writes that are still unpublished.
    withholding: FxHashMap<WorkerId, FxHashSet<LockId>>,
    told_of_withheld: bool,
}

impl Warnings {
    pub fn note_withheld(&mut self, worker: WorkerId, lock: LockId) {
        let locks = self.withholding.entry(worker).or_default();
        if locks.len() < MAX_WITHHOLDING {
            locks.insert(lock);
        }
    }

    /// The worker has published its unlocked writes, or never will.
    pub fn forget(&mut self, worker: WorkerId) {
        self.withholding.remove(&worker);
    }

    /// A mutex has turned out to publish, so whoever takes it may expect writes that it has left behind.
    pub fn handle_publishing(&mut self, lock: LockId, cx: &mut Context) {
        let withholds = |locks: &FxHashSet<LockId>| locks.contains(&lock) || locks.len() == MAX_WITHHOLDING;
        if self.withholding.values().any(withholds) && !std::mem::replace(&mut self.told_of_withheld, true) {
            cx.emit(Event::Warning(format!(
                "the mutex at {:#x} has begun to be used with a condition variable, but it has not passed on \
                 writes that were made outside any lock before an earlier unlock of it; with \
                 --consistency release every unlock passes on such writes",
                lock.0.0
            )));
        }
    }
}
