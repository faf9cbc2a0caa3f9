//! A lock that is [biased](crate::types::bias) to a worker. That worker counts as its holder until the bias ends.

use super::LockUser;
use crate::context::Context;
use crate::{LockId, WorkerId};

impl LockUser {
    /// Whether a lock that has just been granted will probably be wanted next by the same worker.
    pub fn suits_bias(&self, lock: LockId, holder: WorkerId) -> bool {
        let token = &self.tokens[&lock];
        token.is_unwanted()
            && (token.stays() || self.revisits.is_usual())
            && self.held_by(holder).count() == 1
    }

    pub fn begin_bias(&mut self, lock: LockId) {
        self.token(lock).begin_bias();
    }

    /// The worker whose bias keeps someone from this lock.
    pub fn bias_in_the_way(&self, lock: LockId) -> Option<WorkerId> {
        self.tokens.get(&lock).filter(|token| token.is_biased() && !token.is_unwanted())?.holder()
    }

    /// A worker has taken the lock that is biased to it.
    pub fn resume_section(&mut self, worker: WorkerId, lock: LockId, cx: &Context) {
        if !self.sections(worker).holds(lock) {
            let shown = self.token(lock).releases.clock();
            self.note_turn(lock, cx);
            self.sections(worker).begin(lock, shown, false);
        }
    }

    /// Ends a bias, and gives the workers whose tries fail since a section is open. The lock must then be advanced.
    pub fn end_bias(&mut self, worker: WorkerId, lock: LockId) -> Vec<WorkerId> {
        let is_held = self.sections(worker).holds(lock);
        let token = self.token(lock);
        token.end_bias(is_held);
        if is_held { token.take_losers() } else { Vec::new() }
    }
}
