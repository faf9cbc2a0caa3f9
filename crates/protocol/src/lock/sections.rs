//! The critical sections of one worker: the locks that it holds, and those that it has used.

use super::guesses::Guesses;
use crate::LockId;
use crate::types::nest::Nest;
use crate::types::shared::{Shared, change_all};
use lockclock_memory::{Changes, Clock};
use rustc_hash::FxHashSet;

/// A lock that a worker holds.
pub(super) struct Held {
    pub lock: LockId,
    /// Bytes that were saved through other locks while this one was held. If the worker dies, this lock's
    /// next holder must see them all the same.
    pub owed: Shared<Changes>,
}

#[derive(Default)]
pub(super) struct Sections {
    pub held: Nest<Held>,
    /// The clocks that it was shown under those locks, but for some that have been saved.
    pub shown: Vec<(LockId, Clock)>,
    pub guesses: Guesses,
    /// Locks whose bytes it has met since its last publication.
    used: FxHashSet<LockId>,
    /// Locks being written back for it, and the clocks that the write-back is sure to cover.
    pub writing_back: Vec<(LockId, Clock)>,
    /// Those are all the locks that it has used.
    is_writing_back_all: bool,
}

impl Sections {
    pub fn holds(&self, lock: LockId) -> bool {
        self.held.position(lock).is_some()
    }

    /// Begins a section, which is shown a clock that may be `unsaved`.
    pub fn begin(&mut self, lock: LockId, unsaved: Option<Clock>) {
        self.held.push(lock, Held { lock, owed: None });
        self.shown.extend(unsaved.map(|clock| (lock, clock)));
        self.used.insert(lock);
    }

    /// Notes a release, which ends the section unless the worker is to `keep` the lock. True if it is nested in another.
    pub fn release(&mut self, lock: LockId, changes: &Changes, keep: bool) -> bool {
        let nested = self.held.iter().any(|held| held.lock != lock);
        // It comes first, or what this lock is owed in common with the others would be copied.
        if !keep {
            self.end(lock);
        }
        if !changes.is_empty() {
            let others = self.held.iter_mut().filter(|held| held.lock != lock);
            change_all(others.map(|other| &mut other.owed), |owed| owed.merge(changes));
        }
        self.used.insert(lock);
        nested
    }

    /// Ends a section, and gives what its lock was owed.
    fn end(&mut self, lock: LockId) -> Shared<Changes> {
        let owed = self.held.position(lock).and_then(|index| self.held[index].owed.take());
        self.held.remove(lock);
        self.shown.retain(|shown| shown.0 != lock);
        owed
    }

    /// Ends the innermost section without a release, and gives it.
    pub fn pop(&mut self) -> Option<Held> {
        let lock = self.held.last()?.lock;
        Some(Held { lock, owed: self.end(lock) })
    }

    /// Gives those of these locks that it has used and let go.
    pub fn take_used_among(&mut self, locks: &FxHashSet<LockId>) -> Vec<LockId> {
        let free = Vec::from_iter(self.used.intersection(locks).copied().filter(|&lock| !self.holds(lock)));
        free.iter().for_each(|lock| _ = self.used.remove(lock));
        free
    }

    /// Gives the locks that a publication must write back. A mutex that is being unlocked carries its
    /// own bytes, so it is the exception.
    pub fn take_used(&mut self, except: Option<LockId>) -> FxHashSet<LockId> {
        self.is_writing_back_all = except.is_none();
        let mut locks = std::mem::take(&mut self.used);
        self.used.extend(except.and_then(|lock| locks.take(&lock)));
        locks
    }

    /// No write-back is under way any more. If all its releases are now in their pages, no lock is owed any.
    pub fn end_write_backs(&mut self) {
        if std::mem::take(&mut self.is_writing_back_all) {
            self.held.iter_mut().for_each(|held| held.owed = None);
        }
    }

    /// A barrier has written back every lock.
    pub fn pass_barrier(&mut self) {
        self.used.clear();
    }

    pub fn retain_used(&mut self, is_known: impl Fn(&LockId) -> bool) {
        self.used.retain(is_known);
    }
}
