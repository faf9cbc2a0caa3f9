//! A try may fail only if, at some moment during its call, a worker held the lock or waited for it.
//!
//! A section lasts from the call that begins it to the return of the call that ends it. So one try may fail because
//! of another that is still in progress, but that one must then succeed.

use super::{Oracle, Worker};
use lockclock_protocol::call::Call;
use lockclock_protocol::{LockId, WorkerId};
use std::collections::BTreeSet;

#[derive(Clone, Default)]
pub struct Tries {
    /// Workers whose try in progress has had cause to fail.
    excused: BTreeSet<WorkerId>,
    /// Failures that have had no cause yet: whose, and the tries in progress that may still give one.
    unexplained: Vec<(WorkerId, BTreeSet<WorkerId>)>,
    /// Locks that a worker was using when it died or left. No call's return tells when it let go of them.
    orphaned: BTreeSet<LockId>,
}

/// The lock that a call waits for, or has yet to let go of.
fn claimed_by(call: &Call) -> Option<LockId> {
    match *call {
        Call::Lock(lock) | Call::Unlock(lock) | Call::Wait { lock, .. } => Some(lock),
        _ => None,
    }
}

impl Worker {
    fn claims(&self) -> impl Iterator<Item = LockId> {
        self.held.iter().copied().chain(self.call.as_ref().and_then(|pending| claimed_by(&pending.call)))
    }

    fn tried(&self) -> Option<LockId> {
        if let Call::TryLock(lock) = self.call.as_ref()?.call { Some(lock) } else { None }
    }
}

impl Oracle {
    fn triers(&self, lock: LockId) -> BTreeSet<WorkerId> {
        self.workers().filter(|&id| self.worker(id).tried() == Some(lock)).collect()
    }

    /// A worker has begun a call.
    pub(super) fn note_claim(&mut self, id: WorkerId, call: &Call) {
        if self.is_dead(id) {
            self.orphan_locks(id);
        } else if let Call::TryLock(lock) = *call {
            if self.workers.iter().any(|worker| worker.claims().any(|claimed| claimed == lock)) {
                self.tries.excused.insert(id);
            }
        } else if let Some(lock) = claimed_by(call) {
            self.tries.excused.extend(self.triers(lock));
        }
    }

    pub(super) fn try_succeeded(&mut self, id: WorkerId, lock: LockId) {
        self.tries.excused.remove(&id);
        self.tries.excused.extend(self.triers(lock));
        self.tries.unexplained.retain(|(_, rivals)| !rivals.contains(&id));
    }

    pub(super) fn try_failed(&mut self, id: WorkerId, lock: LockId) {
        let is_orphaned = self.tries.orphaned.contains(&lock);
        if !self.tries.excused.remove(&id) && !is_orphaned {
            self.tries.unexplained.push((id, self.triers(lock)));
        }
        self.tally.tries_failed += 1;
        for (failed, rivals) in &mut self.tries.unexplained {
            rivals.remove(&id);
            assert!(!rivals.is_empty(), "{failed:?} was refused {lock:?}, which nobody held or waited for");
        }
    }

    /// A worker will not be heard from again, and its try may have succeeded.
    pub(super) fn orphan_locks(&mut self, id: WorkerId) {
        let worker = &self.workers[id.0 as usize];
        self.tries.orphaned.extend(worker.claims().chain(worker.tried()));
        self.tries.unexplained.retain(|(_, rivals)| !rivals.contains(&id));
    }
}
