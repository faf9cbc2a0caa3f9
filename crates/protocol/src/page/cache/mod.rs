//! The node's one copy of each page, into which it merges all that it learns, and who has been shown what.
//!
//! Why it is safe. A page is shown only while it is *valid* (fetched, with no notice since), no lock has
//! a *gap* on it (bytes that a lazy grant or an eviction left out), and, if it is delegated to a lock, no round has
//! made it *doubtful*. Whatever changes a page or makes it unfit to show puts every worker that has it *behind*,
//! and a worker discards those pages before any acquire or barrier returns. Only bytes that will be kept are
//! merged: a release that this node has is saved as long as this node lives, and so is a publication.

mod cached_block;
mod delegations;
mod evict;
mod exclusive;
mod forget;
mod pending_invalidations;
mod reader;
mod show;

pub(crate) use forget::ENTRIES_SHARE;
pub(crate) use show::Fault;

use crate::context::Context;
use crate::wire::{Extent, ToPageHome};
use crate::{Epoch, LockId, WorkerId};
use cached_block::CachedBlock;
use lockclock_memory::{Block, Changes, Clock, EncodedDiff, Page, PageDiff, PageSet};
use pending_invalidations::PendingInvalidations;
use rustc_hash::FxHashMap;
use std::collections::{BTreeSet, VecDeque};

#[derive(Default)]
pub(crate) struct Cache {
    cached_blocks: FxHashMap<Block, CachedBlock>,
    pending_invalidations: PendingInvalidations,
    /// The blocks that have a charge, in the order that eviction visits them.
    charged: VecDeque<Block>,
    charge: usize,
    /// The blocks with delegated pages that the next round will make doubtful.
    vouched: Vec<Block>,
}

impl Cache {
    /// Merges bytes of a lock or of a publication. Their `writer`, if it is a local worker, has them.
    pub fn merge(
        &mut self,
        changes: &Changes,
        lock: Option<LockId>,
        writer: Option<WorkerId>,
        cx: &mut Context,
    ) {
        for (page, diff) in changes.iter() {
            self.merge_diff(page, diff, lock, writer, cx);
        }
    }

    /// The same for published bytes.
    pub fn merge_encoded_diff(
        &mut self,
        encoded_diff: &EncodedDiff,
        writer: Option<WorkerId>,
        cx: &mut Context,
    ) {
        let mut later = encoded_diff.pages().skip(1);
        encoded_diff.for_each(|page, diff| {
            if let Some(frame) =
                later.next().and_then(|next| self.cached_blocks.get(&next.block())?.frames.get(&next))
            {
                frame.bytes.prefetch();
            }
            self.merge_diff(page, diff, None, writer, cx);
        });
    }

    fn merge_diff(
        &mut self,
        page: Page,
        diff: &PageDiff,
        lock: Option<LockId>,
        writer: Option<WorkerId>,
        cx: &mut Context,
    ) {
        let cached_block = self.cached_blocks.entry(page.block()).or_default();
        let frame = cached_block.frames.entry(page).or_default();
        if let Some(lock) = lock {
            match frame.locks.binary_search_by_key(&lock, |&(merged, _)| merged) {
                Ok(index) => frame.locks[index].1 = diff.clock().max(frame.locks[index].1),
                Err(index) => frame.locks.insert(index, (lock, diff.clock())),
            }
        } else if (cached_block.valid & !cached_block.delegations.delegated).contains(page)
            && frame.bytes.layers() > cx.job.limits.stamps_per_page
        {
            frame.bytes.collapse(cx.low_watermark);
        }
        cx.time = cx.time.max(diff.latest());
        let has_changed = frame.bytes.merge_at(diff, Clock::ZERO);
        if cx.job.cache.is_some() {
            frame.weigh();
        }
        if has_changed {
            cached_block.outdate(page.block(), PageSet::of(page), writer, &mut self.pending_invalidations);
        }
        self.recharge(page.block(), cx);
    }

    /// Notes pages whose changes under a lock, after `since`, this node has not been sent.
    pub fn add_gaps(&mut self, lock: LockId, since: Clock, extent: &Extent) {
        for (block, pages) in extent.blocks().filter(|(_, pages)| !pages.is_empty()) {
            let cached_block = self.cached_blocks.entry(block).or_default();
            cached_block.widen_gap(lock, pages, since, extent.through);
            cached_block.outdate(block, pages, None, &mut self.pending_invalidations);
        }
    }

    /// An answer about `asked` shows that, within `covers`, only `others` now lack anything of the lock.
    pub fn narrow_gap(
        &mut self,
        lock: LockId,
        block: Block,
        asked: PageSet,
        others: PageSet,
        covers: (Clock, Clock),
    ) {
        let Some(cached_block) = self.cached_blocks.get_mut(&block) else { return };
        cached_block.gaps.retain(|gap| {
            if gap.lock == lock {
                gap.reading &= !asked;
                if covers.0 <= gap.since && gap.through <= covers.1 {
                    gap.pages &= others;
                }
            }
            !gap.pages.is_empty()
        });
    }

    pub fn handle_fetched(
        &mut self,
        block: Block,
        (asked, given): (PageSet, PageSet),
        version: Clock,
        changes: &EncodedDiff,
        delegates: &[(Page, LockId)],
        cx: &mut Context,
    ) {
        self.merge_encoded_diff(changes, None, cx);
        cx.counters.pages_fetched += u64::from(given.0.count_ones());
        let cached_block = self.cached_blocks.entry(block).or_default();
        cached_block.fetching &= !asked;
        cached_block.valid |= given;
        cached_block.delegations.handle_fetched(given, delegates);
        for page in block.pages(given) {
            let Some(frame) = cached_block.frames.get_mut(&page) else { continue };
            frame.version = version;
            if frame.bytes.layers() > cx.job.limits.stamps_per_page
                && !cached_block.delegations.delegated.contains(page)
            {
                frame.bytes.collapse(cx.low_watermark);
            }
        }
    }

    /// A fetch has brought none of the pages asked for.
    pub fn handle_unfetched(&mut self, block: Block, asked: PageSet) {
        self.cached_blocks.entry(block).or_default().fetching &= !asked;
    }

    /// This node has all that `lock` had saved when the last round began.
    pub fn vouch(&mut self, page: Page, lock: LockId) {
        let Some(cached_block) = self.cached_blocks.get_mut(&page.block()) else { return };
        let was_listed = cached_block.delegations.is_sure_of_any();
        cached_block.delegations.vouch(page, lock);
        self.vouched
            .extend((!was_listed && cached_block.delegations.is_sure_of_any()).then_some(page.block()));
    }

    /// A delegate has answered what was asked of it after `round` began.
    pub fn handle_checked(&mut self, page: Page, lock: LockId, round: u64, cx: &Context) {
        self.cached_blocks.entry(page.block()).or_default().delegations.handle_checked(page, lock, round);
        if round == cx.counters.rounds {
            self.vouch(page, lock);
        }
    }

    pub fn doubt_delegations(&mut self) {
        for block in self.vouched.drain(..) {
            let cached_block = self.cached_blocks.entry(block).or_default();
            let pages = cached_block.delegations.doubt();
            cached_block.outdate(block, pages, None, &mut self.pending_invalidations);
        }
    }

    pub fn handle_notice(&mut self, block: Block, pages: PageSet, cx: &mut Context) {
        if let Some(cached_block) = self.cached_blocks.get_mut(&block) {
            cached_block.valid &= !pages;
            cached_block.outdate(block, pages, None, &mut self.pending_invalidations);
            let halos = cached_block
                .readers
                .iter_mut()
                .fold(PageSet::NONE, |all, reader| all | reader.draw_halo(pages));
            cached_block.request(block, PageSet::NONE, halos, cx);
        }
    }

    /// Requests of the last epoch are void, and a new primary does not know who caches or uses its pages.
    pub fn enter(&mut self, previous: Epoch, cx: &mut Context) {
        let has_moved = |block| cx.view.has_new_primary(cx.view.shard_of_block(block), previous);
        let mut moved: BTreeSet<Block> =
            self.pending_invalidations.discarded_blocks().filter(|&block| has_moved(block)).collect();
        for (&block, cached_block) in &mut self.cached_blocks {
            cached_block.fetching = PageSet::NONE;
            cached_block.waiters.clear();
            cached_block.delegations.forget_checks();
            cached_block.gaps.iter_mut().for_each(|gap| gap.reading = PageSet::NONE);
            if has_moved(block) {
                cached_block.valid = PageSet::NONE;
                cached_block.frames.values_mut().for_each(|frame| frame.version = Clock::ZERO);
                cached_block.outdate(block, PageSet::ALL, None, &mut self.pending_invalidations);
                moved.insert(block);
            }
        }
        for block in moved {
            let pages = self.in_use(block);
            if !pages.is_empty() {
                cx.tell_page_home(block, ToPageHome::Using(pages));
            }
        }
    }

    /// Whether a page has bytes of a lock.
    pub fn has_bytes_of(&self, page: Page, lock: LockId) -> bool {
        let frame =
            self.cached_blocks.get(&page.block()).and_then(|cached_block| cached_block.frames.get(&page));
        frame.is_some_and(|frame| frame.locks.binary_search_by_key(&lock, |&(merged, _)| merged).is_ok())
    }

    pub fn bytes_mut(&mut self, page: Page) -> Option<&mut PageDiff> {
        Some(&mut self.cached_blocks.get_mut(&page.block())?.frames.get_mut(&page)?.bytes)
    }

    /// A worker has published `pages`, of which other nodes had those that are `shared`.
    pub fn note_sharing(&mut self, worker: WorkerId, block: Block, pages: PageSet, shared: PageSet) {
        let cached_block = self.cached_blocks.entry(block).or_default();
        let neighbours = cached_block.readers.iter().filter(|reader| reader.worker != worker);
        let shared = neighbours.fold(shared, |all, reader| all | reader.held | reader.behind);
        cached_block.shared = (cached_block.shared & !pages) | (shared & pages);
    }

    /// Whether a page is not on its way to becoming exclusive.
    pub fn is_shared(&self, page: Page) -> bool {
        self.cached_blocks.get(&page.block()).is_some_and(|cached_block| cached_block.shared.contains(page))
    }

    pub fn is_valid(&self, page: Page) -> bool {
        self.cached_blocks.get(&page.block()).is_some_and(|cached_block| cached_block.valid.contains(page))
    }

    /// Forgets those of these pages that would have to be fetched anyway, if their homes have all their bytes.
    pub fn drop_unwanted(&mut self, block: Block, pages: PageSet, cx: &Context) {
        let cached_block = self.cached_blocks.entry(block).or_default();
        if cached_block.publishing == 0 {
            let unwanted = pages & !cached_block.valid & !cached_block.fetching;
            cached_block.frames.retain(|&page, frame| !unwanted.contains(page) || !frame.locks.is_empty());
        }
        self.recharge(block, cx);
    }

    pub fn begin_publishing(&mut self, block: Block) {
        self.cached_blocks.entry(block).or_default().publishing += 1;
    }

    pub fn end_publishing(&mut self, block: Block) {
        self.cached_blocks.entry(block).or_default().publishing -= 1;
    }
}
