//! Where pages meet the workers that wait for them.

use super::Agent;
use super::client::{Publication, Task};
use crate::context::Context;
use crate::page::{Occasion, PageEvent};
use crate::types::call::Refusal;
use crate::wire::request::WriteBack;
use crate::wire::{ToPageUser, ToSharer};
use crate::{NodeId, WorkerId};
use lockclock_memory::{Block, Page};

impl Agent {
    pub(super) fn handle_page(&mut self, from: NodeId, block: Block, message: ToPageUser, cx: &mut Context) {
        if let ToPageUser::Sharing(ToSharer::Update(..)) = message {
            self.locks.revoke_biases(cx);
        }
        match self.pages.handle_message(from, block, message, cx) {
            PageEvent::Progressed => self.retry_faults(block, cx),
            PageEvent::Lost(page, owner) => self.handle_lost(page, owner, cx),
        }
        for worker in self.pages.take_watchers() {
            self.advance(worker, cx);
        }
        self.arrivals.send_due(self.pages.unacknowledged_updates(), cx);
        self.discards.answer_freezes(&self.pages, cx);
    }

    pub(super) fn retry_faults(&mut self, block: Block, cx: &mut Context) {
        for worker in self.pages.take_waiters(block) {
            self.advance(worker, cx);
        }
    }

    /// Ends the faults on a lost page, and has the block's other faults ask again.
    fn handle_lost(&mut self, page: Page, owner: NodeId, cx: &mut Context) {
        for worker in self.pages.take_waiters(page.block()) {
            match &self.clients.of(worker).task {
                Task::Rewrite { range, .. } if range.start.page() == page => {
                    let pages = self.pages.take_back(worker, false, cx);
                    self.reply(worker, Err(Refusal::Lost(page)), pages, cx)
                }
                Task::Fault(fault) if fault.page() == page => cx.stop_for_loss(page, owner),
                _ => self.advance(worker, cx),
            }
        }
    }

    pub(super) fn begin_publication(
        &mut self,
        worker: WorkerId,
        publication: &Publication,
        cx: &mut Context,
    ) {
        self.locks.revoke_biases(cx);
        let team = self.team_of(worker);
        self.pages.begin_publication(worker, team, publication.occasion, &publication.within, cx);
        if cx.flushes() && publication.occasion == Occasion::Barrier {
            // They then travel beside the arrival, and not after its round has begun.
            self.locks.submit_held_back(cx);
        }
        if let WriteBack::Used { except } = publication.write_back {
            self.locks.write_back_used(worker, except, cx);
        }
    }

    /// The workers whose writes a publication of this one must find.
    fn team_of(&self, worker: WorkerId) -> Vec<WorkerId> {
        if worker == WorkerId::CHECKPOINTER {
            return self.clients.select(|client| !client.exit_sent);
        }
        self.seating.team_of(worker)
    }
}
