//! A worker's exclusive pages: claiming them, and giving them back.

use super::PageUser;
use crate::WorkerId;
use crate::context::{Context, Output};
use crate::wire::request::{Reply, Surrender};
use crate::wire::{Message, ToPageHome};
use lockclock_memory::{Block, PageSet};
use std::sync::Arc;

impl PageUser {
    pub fn has_exclusive_pages(&self, worker: WorkerId) -> bool {
        self.writers.get(&worker).is_some_and(|writer| writer.exclusive_pages > 0)
    }

    /// Whether some pages have been granted to a worker, whether or not it has been told.
    pub fn owns_pages(&self, worker: WorkerId) -> bool {
        self.writers
            .get(&worker)
            .is_some_and(|writer| writer.exclusive_pages > 0 || !writer.claimed.is_empty())
    }

    pub fn claim(&mut self, worker: WorkerId, cx: &mut Context) {
        for (block, offer) in std::mem::take(&mut self.writer(worker).offers) {
            // Where a death ends the job anyway, a claim risks nothing.
            let steady =
                if cx.outlives_workers() { self.writer(worker).streaks.steady(block) } else { offer };
            let pages = self.cache.claim(worker, block, offer, steady, cx);
            if !pages.is_empty() {
                cx.send_request(worker, |id| Message::PageHome(block, ToPageHome::Claim(id, worker, pages)));
            }
        }
    }

    /// A publication is complete, and what it has not claimed it may no longer.
    pub fn drop_offers(&mut self, worker: WorkerId) {
        self.writer(worker).offers.clear();
    }

    /// The pages that become exclusive to a worker with the answer that it is about to get.
    pub(super) fn take_claimed(&mut self, worker: WorkerId, cx: &mut Context) -> Vec<(Block, PageSet)> {
        let claimed = std::mem::take(&mut self.writer(worker).claimed);
        for &(block, pages) in &claimed {
            self.cache.own(worker, block, pages, cx);
            self.writer(worker).exclusive_pages += pages.0.count_ones() as usize;
            cx.counters.pages_claimed += u64::from(pages.0.count_ones());
        }
        claimed
    }

    pub fn recall(
        &mut self,
        worker: WorkerId,
        is_dead: bool,
        block: Block,
        pages: PageSet,
        cx: &mut Context,
    ) {
        let owned = pages & self.cache.exclusive(worker, block);
        let writer = self.writer(worker);
        if !owned.is_empty() && is_dead {
            cx.tell_page_home(block, ToPageHome::Lost(worker, owned));
        } else if !owned.is_empty() {
            *writer.recalled.entry(block).or_default() |= owned;
            cx.emit(Output::Reply { worker, reply: Reply::Recall { block, pages: owned } });
        }
        // The worker has not been told that the rest are its own, or has given them up already.
        let rest = pages & !owned;
        if !rest.is_empty() {
            let claims = writer.claimed.iter_mut().filter(|(claimed, _)| *claimed == block);
            claims.for_each(|(_, pages)| *pages &= !rest);
            self.surrender(worker, Surrender { block, pages: rest, contents: Vec::new() }, cx);
        }
    }

    pub fn surrender(&mut self, worker: WorkerId, surrender: Surrender, cx: &mut Context) {
        let block = surrender.block;
        let owned = self.cache.disown(worker, block, surrender.pages).0.count_ones();
        cx.counters.pages_surrendered += u64::from(owned);
        let writer = self.writer(worker);
        writer.exclusive_pages -= owned as usize;
        if let Some(recalled) = writer.recalled.remove(&block).map(|recalled| recalled & !surrender.pages) {
            writer.recalled.extend((!recalled.is_empty()).then_some((block, recalled)));
        }
        let surrender = Arc::new(surrender);
        cx.send_request(worker, |id| Message::PageHome(block, ToPageHome::Surrender(id, worker, surrender)));
    }

    /// A worker has died, so the pages that it was asked for will never come.
    pub fn lose_recalled(&mut self, worker: WorkerId, cx: &mut Context) {
        for (block, pages) in std::mem::take(&mut self.writer(worker).recalled) {
            cx.tell_page_home(block, ToPageHome::Lost(worker, pages));
        }
    }
}
