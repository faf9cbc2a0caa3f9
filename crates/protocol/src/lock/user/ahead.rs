//! Releases that have *run ahead*: their unlocks have returned, and they are not known to be saved.
//!
//! Why it is safe. Such a release goes on with its token like any unsaved one, so the next holder sees it. A publication
//! names the clocks that it needs written back, and the lock's home waits for those. Before a round, every node
//! *flushes*: it sees all such releases saved. And any machine's death ends the job, since each shard
//! has one copy. So no program can tell that its unlocks have not waited.

use super::LockUser;
use crate::context::Context;
use crate::wire::ToCoordinator;
use crate::{LockId, WorkerId};
use lockclock_memory::Clock;
use rustc_hash::FxHashSet;

#[derive(Default)]
pub(super) struct Ahead {
    /// The locks that have such releases, or witnessed ones, made at this node.
    pub locks: FxHashSet<LockId>,
    /// The clocks that the flush under way has yet to see saved.
    pub flushing: Option<Vec<(LockId, Clock)>>,
}

impl LockUser {
    /// Whether a worker may go on from its release. If not, it becomes one of the lock's watchers.
    pub fn may_return(&mut self, worker: WorkerId, lock: LockId, clock: Clock, cx: &mut Context) -> bool {
        if self.may_run_ahead(lock, cx) {
            return true;
        }
        let token = self.token(lock);
        if token.releases.is_saved(clock) || !token.releases.is_with_witness(clock) {
            return self.await_saved(worker, lock, clock, cx);
        }
        let is_witnessed = token.releases.is_witnessed(clock);
        if !is_witnessed {
            token.watch(worker);
        }
        is_witnessed
    }

    /// Whether an unlock may return before its release is saved.
    fn may_run_ahead(&self, lock: LockId, cx: &Context) -> bool {
        let is_backed_up = || self.tokens.get(&lock).is_some_and(|token| token.releases.are_backed_up(cx));
        cx.job.runs_ahead() && self.ahead.locks.len() <= cx.job.limits.locks_ahead && !is_backed_up()
    }

    /// Submits all that has run ahead, and tells the coordinator when it is saved.
    pub(super) fn flush(&mut self, cx: &mut Context) {
        let locks: Vec<LockId> = self.ahead.locks.iter().copied().collect();
        planted::bug!(RoundMissesReleasesAhead => let locks = Vec::new());
        let flush = |lock| {
            let releases = &mut self.tokens.get_mut(&lock)?.releases;
            let clock = releases.flush(lock, cx);
            releases.hurry(lock, cx);
            Some((lock, clock))
        };
        self.ahead.flushing = Some(locks.into_iter().filter_map(flush).collect());
        self.advance_flush(cx);
    }

    /// More of a lock's releases may be saved.
    pub(super) fn note_progress(&mut self, lock: LockId, cx: &mut Context) {
        if !self.ahead.locks.is_empty() && self.tokens[&lock].releases.are_all_saved() {
            self.ahead.locks.remove(&lock);
        }
        self.advance_flush(cx);
    }

    fn advance_flush(&mut self, cx: &mut Context) {
        let Some(awaited) = &mut self.ahead.flushing else { return };
        // A token that has been forgotten was saved, and a new one for its lock starts at zero.
        let is_saved = |&mut (lock, clock): &mut (LockId, Clock)| {
            !self.ahead.locks.contains(&lock)
                || self.tokens.get(&lock).is_none_or(|token| token.releases.is_saved(clock))
        };
        while awaited.pop_if(is_saved).is_some() {}
        if awaited.is_empty() {
            self.ahead.flushing = None;
            cx.tell_coordinator(ToCoordinator::Flushed);
        }
    }
}
