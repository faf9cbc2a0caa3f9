//! Where pages meet the workers that wait for them.

use super::Agent;
use super::client::Task;
use crate::NodeId;
use crate::context::Context;
use crate::page::PageEvent;
use crate::types::call::Refusal;
use crate::wire::{Owner, ToPageUser};
use lockclock_memory::{Block, Page};

impl Agent {
    pub fn handle_page(&mut self, from: NodeId, block: Block, message: ToPageUser, cx: &mut Context) {
        if let ToPageUser::Published { request_id, .. } = message
            && let Some(circle) = self.circles.awaiting(request_id)
        {
            return self.handle_homed(circle, request_id, cx);
        }
        match self.pages.handle_message(from, block, message, cx) {
            None => {}
            Some(PageEvent::Fetched) => {
                self.retry_faults(block, cx);
                for worker in self.pages.cache.hungry_workers(block, cx) {
                    if self.client(worker).is_at_barrier() {
                        self.pages.cache.feed(worker, block, cx);
                    }
                }
            }
            Some(PageEvent::Lost(page, owner)) => self.handle_lost(page, owner, cx),
            Some(PageEvent::Answered(worker)) => self.handle_answered(worker, cx),
            Some(PageEvent::Recalled(worker, pages)) => {
                let is_dead = self.client(worker).exit.is_some();
                self.pages.recall(worker, is_dead, block, pages, cx);
            }
        }
    }

    pub(super) fn retry_faults(&mut self, block: Block, cx: &mut Context) {
        for worker in self.pages.cache.take_waiters(block) {
            self.advance(worker, cx);
        }
    }

    /// Ends the faults on a lost page, and has the block's other faults ask again.
    fn handle_lost(&mut self, page: Page, owner: Owner, cx: &mut Context) {
        for worker in self.pages.cache.take_waiters(page.block()) {
            match &self.client(worker).task {
                Task::Fault(fault) if fault.page == page && fault.optional => {
                    self.reply(worker, Err(Refusal::Lost(page)).into(), cx)
                }
                Task::Fault(fault) if fault.page == page => cx.stop_for_loss(page, owner),
                _ => self.advance(worker, cx),
            }
        }
    }
}
