//! Where pages meet the workers that wait for them.

use super::Agent;
use super::client::{Publication, Sequel, Task};
use crate::context::Context;
use crate::page::{Occasion, PageEvent};
use crate::types::call::Refusal;
use crate::wire::request::WriteBack;
use crate::wire::{ToPageUser, ToSharer};
use crate::{NodeId, WorkerId};
use lockclock_memory::{Block, Page};

impl Agent {
    pub fn handle_page(&mut self, from: NodeId, block: Block, message: ToPageUser, cx: &mut Context) {
        if let ToPageUser::Sharing(ToSharer::Update(..)) = message {
            self.revoke_biases(cx);
        }
        match self.pages.handle_message(from, block, message, cx) {
            PageEvent::Progressed => self.retry_faults(block, cx),
            PageEvent::Lost(page, owner) => self.handle_lost(page, owner, cx),
        }
        for worker in self.pages.take_watchers() {
            self.advance(worker, cx);
        }
        self.report_updates(cx);
        self.answer_freezes(cx);
    }

    pub fn handle_shortage(&mut self, pages: usize, cx: &mut Context) {
        self.pages.handle_shortage(pages, cx);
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
                Task::Fault(fault) if fault.page == page => cx.stop_for_loss(page, owner),
                _ => self.advance(worker, cx),
            }
        }
    }

    pub(super) fn begin_publication(
        &mut self,
        worker: WorkerId,
        publication: Publication,
        cx: &mut Context,
    ) -> Sequel {
        self.revoke_biases(cx);
        self.pages.begin_publication(
            worker,
            self.team_of(worker),
            publication.occasion,
            &publication.within,
            cx,
        );
        if cx.flushes() && publication.occasion == Occasion::Barrier {
            // They then travel beside the arrival, and not after its round has begun.
            self.locks.submit_held_back(cx);
        }
        if let WriteBack::Used { except } = publication.write_back {
            self.locks.write_back_used(worker, except, cx);
        }
        publication.sequel
    }

    /// Tells the workers that have seats or biases of their stale pages, before anything that follows from those leaves the node.
    pub fn announce_stale_pages(&mut self, cx: &mut Context) {
        while let Some(worker) = self.pages.take_outdated() {
            self.barriers.note_stale_pages(worker, cx);
            planted::bug!(BiasHidesStalePages => continue);
            self.revoke_bias(worker, cx);
        }
    }
}
