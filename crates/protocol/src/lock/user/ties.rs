//! Waits and signals that are *tied* to the release of their mutex, so that nobody holds it for a round trip to the variable's home.
//!
//! Why it is safe. A request is tied only if the variable and the mutex have one home, so it gets there before its section's release.
//! That release takes a clock even if it has no bytes. Every request names the unsaved clocks of the locks that its worker holds, and the
//! home serves it once those are logged. So it serves a mutex's requests in the order of their sections, and has served one by the time
//! its release is saved. Whoever has let the mutex go has waited for that, as has any publication and any other lock's release.
//! A new epoch breaks this order, but it also ends every wait that has begun.

use super::LockUser;
use crate::context::Context;
use crate::wire::{CondRequest, Message, RequestId, ToCondHome};
use crate::{CondId, LockId, WorkerId};

/// With `--run-ahead` or witnesses, an unlock can return before its release has got to the home.
fn may_tie(cx: &Context) -> bool {
    planted::bug!(TiedThoughUnlocksRunAhead => return !cx.job.outlives_workers());
    !cx.job.runs_ahead() && !cx.job.outlives_workers()
}

impl LockUser {
    /// Sends a worker's request to a condition variable's home. True if it is tied, so that the worker need not wait for the answer.
    pub fn tell_cond_home(
        &mut self,
        worker: WorkerId,
        cond: CondId,
        action: ToCondHome,
        cx: &mut Context,
    ) -> bool {
        let home = cx.view.primary(cx.view.shard_of_cond(cond));
        let is_beside = |&lock: &LockId| may_tie(cx) && cx.view.primary(cx.view.shard_of_lock(lock)) == home;
        let beside: Vec<LockId> = self.held_by(worker).filter(is_beside).collect();
        let has_room = self.sections(worker).tied.len() < cx.job.limits.tied_requests;
        let tie = beside.first().copied().filter(|_| has_room && self.held_by(worker).count() == 1);
        let mut after = Vec::new();
        for lock in beside {
            let token = self.token(lock);
            after.extend((!token.is_saved(token.clock())).then_some((lock, token.clock())));
            if tie.is_none() {
                token.submit(lock, cx);
            }
        }
        let id = cx.send_request(worker, |id| Message::Cond(id, CondRequest { cond, action, after }));
        self.sections(worker).tied.extend(tie.map(|lock| (id, lock)));
        tie.is_some()
    }

    /// A worker's request has been answered.
    pub fn untie(&mut self, worker: WorkerId, id: RequestId) {
        self.sections.entry(worker).and_modify(|sections| sections.tied.retain(|&(tied, _)| tied != id));
    }

    /// How many of a worker's pending requests its release of `lock` need not wait for. If it has no bytes and
    /// nobody wants the lock, an answer costs less than a save.
    pub fn tied_to_release(&self, worker: WorkerId, lock: LockId, has_bytes: bool) -> usize {
        let is_worthwhile = has_bytes || !self.tokens[&lock].is_unwanted();
        self.sections.get(&worker).filter(|_| is_worthwhile).map_or(0, |sections| sections.tied_to(lock))
    }
}
