//! Paying the [debts](crate::context::Debts) for which tokens wait at the gate.

use super::LockUser;
use super::write_back::ask_homes;
use crate::context::Context;
use crate::{LockId, WorkerId};
use lockclock_memory::Clock;

impl LockUser {
    /// Asks for the payments that are due, and gives the tokens that may now leave, which must be [advanced](Self::advance).
    pub fn advance_gate(&mut self, cx: &mut Context) -> Vec<LockId> {
        if !cx.debts.take_stirring() {
            return Vec::new();
        }
        let opened = cx.debts.take_opened();
        let due =
            Vec::from_iter(cx.debts.take_due().into_iter().map(|lock| (lock, self.submit_all(lock, cx))));
        cx.counters.debts_paid += due.len() as u64;
        ask_homes(WorkerId::PAYER, due, cx);
        opened
    }

    /// Sees that all of a lock's releases which this node knows get to their home, and gives the last clock.
    pub fn submit_all(&mut self, lock: LockId, cx: &mut Context) -> Clock {
        let Some(token) = self.tokens.get_mut(&lock) else { return Clock::ZERO };
        token.releases.submit(lock, cx);
        token.releases.clock()
    }

    /// Those payments are complete. A lock that has been forgotten meanwhile had been written back in some other way.
    pub fn handle_paid(&mut self, locks: &[(LockId, Clock)], cx: &mut Context) {
        for &(lock, clock) in locks {
            if let Some(token) = self.tokens.get_mut(&lock) {
                token.releases.note_written_back(lock, clock, cx);
            }
            cx.debts.end_payment(lock);
        }
    }
}
