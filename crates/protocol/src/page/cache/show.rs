//! Showing pages to workers, asked or unasked, and telling them which to discard.

use super::Cache;
use crate::WorkerId;
use crate::context::{Context, Output};
use crate::wire::request::{Contents, Reply};
use lockclock_memory::{Block, Page, PageDiff, PageSet};
use std::collections::BTreeSet;

/// A worker's wish for a page.
pub struct Fault {
    pub page: Page,
    /// The worker's unsent bytes on it.
    pub own: Option<PageDiff>,
    /// Whether it is to be refused if the page is lost.
    pub optional: bool,
    /// The rounds that had begun when it was made.
    pub round: u64,
    /// The barriers that the worker has passed, unless it holds a lock.
    pub barriers: Option<u64>,
}

impl Cache {
    /// Shows a worker the page that it faulted on, and those that it seems about to; or else asks for
    /// them, and has the worker wait.
    pub fn fault(
        &mut self,
        worker: WorkerId,
        fault: &Fault,
        cx: &mut Context,
    ) -> Option<Vec<(Page, Contents)>> {
        let (page, block) = (fault.page, fault.page.block());
        let before = self.cached_blocks.get(&Block(block.0.wrapping_sub(1)));
        let stream = before
            .and_then(|cached_block| cached_block.readers.iter().find(|reader| reader.worker == worker))
            .copied();
        let cached_block = self.cached_blocks.entry(block).or_default();
        let plan = cached_block.reader(worker).read_ahead(page, stream);
        let ready = cached_block.whole() & !cached_block.delegations.doubtful_for(fault.round);
        if !ready.contains(page) {
            cached_block.request(block, PageSet::of(page), plan.fetch, cx);
            if !cached_block.waiters.contains(&worker) {
                cached_block.waiters.push(worker);
            }
            return None;
        }
        let pages =
            cached_block.reader(worker).faulted(page, plan, ready, fault.barriers, cx.job.limits.halo_credit);
        let shown = cached_block.show(worker, block, pages, fault.own.as_ref().map(|own| (page, own)));
        cached_block.outdate(
            block,
            pages & cached_block.delegations.doubtful(),
            None,
            &mut self.pending_invalidations,
        );
        self.recharge(block, cx);
        Some(shown)
    }

    pub fn take_waiters(&mut self, block: Block) -> Vec<WorkerId> {
        self.cached_blocks
            .get_mut(&block)
            .map(|cached_block| std::mem::take(&mut cached_block.waiters))
            .unwrap_or_default()
    }

    /// Starts to fetch a page that a worker will probably want.
    pub fn prefetch(&mut self, page: Page, cx: &mut Context) {
        self.cached_blocks.entry(page.block()).or_default().request(
            page.block(),
            PageSet::NONE,
            PageSet::of(page),
            cx,
        );
    }

    /// Shows a worker a page unasked, if it lacks it and it is at hand. Its pending invalidations must have been taken.
    pub fn offer(
        &mut self,
        worker: WorkerId,
        page: Page,
        own: Option<&PageDiff>,
        cx: &mut Context,
    ) -> Vec<(Page, Contents)> {
        let cached_block = self.cached_blocks.entry(page.block()).or_default();
        let pages = PageSet::of(page) & cached_block.ready() & !cached_block.reader(worker).held;
        let shown = cached_block.show(worker, page.block(), pages, own.map(|own| (page, own)));
        self.recharge(page.block(), cx);
        shown
    }

    /// The blocks in which a worker lacks much of its halo.
    pub fn lacking_blocks(&self, worker: WorkerId, cx: &Context) -> BTreeSet<Block> {
        self.pending_invalidations
            .blocks(worker)
            .filter(|&block| self.hungry_workers(block, cx).contains(&worker))
            .collect()
    }

    /// The workers that lack much of their halo in a block.
    pub fn hungry_workers(&self, block: Block, cx: &Context) -> Vec<WorkerId> {
        let readers =
            self.cached_blocks.get(&block).into_iter().flat_map(|cached_block| &cached_block.readers);
        readers
            .filter(|reader| reader.hunger().len() >= cx.job.limits.bulk_pages)
            .map(|reader| reader.worker)
            .collect()
    }

    /// A worker waits at a barrier, so it has no unsent bytes. Shows it its halo in a block, if much is at hand.
    pub fn feed(&mut self, worker: WorkerId, block: Block, cx: &mut Context) {
        let Some(cached_block) = self.cached_blocks.get_mut(&block) else { return };
        let ready = cached_block.ready();
        let Some(reader) = cached_block.readers.iter_mut().find(|reader| reader.worker == worker) else {
            return;
        };
        let pages = reader.hunger() & ready;
        if pages.len() >= cx.job.limits.bulk_pages {
            reader.draw_halo(pages);
            reader.behind &= !pages;
            let shown = cached_block.show(worker, block, pages, None);
            cx.emit(Output::Reply { worker, reply: Reply::Halo { block, shown } });
            self.recharge(block, cx);
        }
    }

    /// A worker passes a barrier, and all that it wrote is at its pages' homes.
    pub fn pass_barrier(&mut self, worker: WorkerId) {
        self.pending_invalidations.pass_barrier(worker);
    }

    /// Shows a worker with no unsent bytes what is at hand of its halos, among the pages that it is about to discard.
    pub fn show_halos(
        &mut self,
        worker: WorkerId,
        stale: &[(Block, PageSet)],
        cx: &Context,
    ) -> Vec<(Page, Contents)> {
        let mut shown = Vec::new();
        for &(block, pages) in stale {
            let cached_block = self.cached_blocks.entry(block).or_default();
            let ready = pages & cached_block.ready();
            let halo = cached_block.reader(worker).draw_halo(ready);
            if !halo.is_empty() {
                shown.extend(cached_block.show(worker, block, halo, None));
                self.recharge(block, cx);
            }
        }
        shown
    }

    /// The pages that a worker is behind on. Unless it is synchronising, only if memory is short.
    pub fn take_pending_invalidations(
        &mut self,
        worker: WorkerId,
        synchronising: bool,
    ) -> Vec<(Block, PageSet)> {
        self.pending_invalidations.take(worker, synchronising, |block| {
            Some(self.cached_blocks.get_mut(&block)?.take_behind(worker))
        })
    }

    /// Has a worker that waits in a line discard its stale pages now, if they are worth waking it for.
    pub fn settle_pending_invalidations(&mut self, worker: WorkerId, cx: &mut Context) {
        if self.pending_invalidations.count(worker) >= cx.job.limits.blocks_worth_waking {
            cx.emit(Output::Reply {
                worker,
                reply: Reply::Stale(self.take_pending_invalidations(worker, true)),
            });
        }
    }

    /// The worker has no pages but its exclusive ones.
    pub fn handle_shed(&mut self, worker: WorkerId) {
        for (&block, cached_block) in &mut self.cached_blocks {
            if let Some(reader) = cached_block.readers.iter_mut().find(|reader| reader.worker == worker) {
                self.pending_invalidations.note_discarded(worker, block, reader.shed());
            }
        }
    }

    /// Forgets a worker that has gone, except for the pages that went with it.
    pub fn remove_worker(&mut self, worker: WorkerId) {
        self.pending_invalidations.remove(worker);
        for cached_block in self.cached_blocks.values_mut() {
            cached_block.readers.retain(|reader| reader.worker != worker || !reader.exclusive.is_empty());
        }
    }
}
