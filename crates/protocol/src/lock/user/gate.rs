//! Paying the [debts](crate::context::Debts) for which tokens wait at the gate.

use super::LockUser;
use crate::context::Context;
use crate::wire::ToPageHome;
use crate::{LockId, WorkerId};
use lockclock_memory::{Changes, Clock};
use smallvec::SmallVec;

/// Whether a section's loose release would probably have to be written back. A token that `may_stay` may still be taken away before
/// its next section, and then most debts are paid one by one.
fn would_pay(may_stay: bool, cx: &Context) -> bool {
    let (paid, loose) = (cx.counters.debts_paid, cx.counters.loose_releases);
    paid >= cx.job.limits.debts_before_first_use
        && cx.debts.wants_bindings()
        && (!may_stay || paid > loose / 2)
}

impl LockUser {
    /// Asks for the payments that are due, and gives the tokens that may now leave, which must be [advanced](Self::advance).
    pub fn advance_gate(&mut self, cx: &mut Context) -> Vec<LockId> {
        if !cx.debts.take_stirring() {
            return Vec::new();
        }
        let opened = cx.debts.take_opened();
        let named = cx.debts.take_carried_away();
        named.into_iter().for_each(|lock| _ = self.submit_all(lock, cx));
        let due = cx.debts.take_due();
        let submit = |lock| (lock, self.submit_all(lock, cx).max(cx.debts.owed_through(lock)));
        let due = Vec::from_iter(due.into_iter().map(submit));
        cx.counters.debts_paid += due.iter().filter(|&&(lock, _)| cx.debts.was_shown(lock)).count() as u64;
        let mut proposals = cx.debts.take_proposals(due.iter().map(|&(lock, _)| lock));
        proposals.sort_unstable();
        for in_block in proposals.chunk_by(|one, next| one.page.block() == next.page.block()) {
            cx.tell_page_home(in_block[0].page.block(), ToPageHome::Propose(in_block.to_vec()));
        }
        cx.ask_for_write_backs(WorkerId::PAYER, due);
        opened
    }

    /// A worker's only lock, with its clock, if the debts of such sections have to be paid.
    pub fn passing_lock(&self, worker: WorkerId, cx: &Context) -> Option<(LockId, Clock)> {
        let [held] = &self.sections.get(&worker)?.held[..] else { return None };
        let token = &self.tokens[&held.lock];
        (token.large.is_empty() && would_pay(token.stays(), cx)).then(|| (held.lock, token.releases.clock()))
    }

    /// Whether a worker waits for such a lock, which is new to this node, and its section will probably write the page that it lies on.
    pub fn awaits_first_use(&self, worker: WorkerId, lock: LockId, cx: &Context) -> bool {
        let is_new = || self.tokens[&lock].releases.clock() == Clock::ZERO;
        self.mutex_page_writes.is_usual() && would_pay(true, cx) && is_new() && !self.holds_any(worker)
    }

    /// The locks that a worker holds, each with its clock.
    pub fn clocks_of(&self, worker: WorkerId) -> SmallVec<[(LockId, Clock); 2]> {
        self.held_by(worker).map(|lock| (lock, self.tokens[&lock].releases.clock())).collect()
    }

    /// The bytes that a worker has saved through other locks while it has held this one.
    pub fn saved_within(&self, worker: WorkerId, lock: LockId) -> Option<&Changes> {
        self.sections.get(&worker)?.held.of(lock)?.owed.as_deref()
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
