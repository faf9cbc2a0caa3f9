//! The node's one copy of each page, into which it merges all that it learns, and who has been shown what.
//!
//! Why it is safe. A page is shown only while it is *valid* (fetched, with no notice since), no lock has
//! a *gap* on it (bytes that a lazy grant or an eviction left out), and, if it is lent to a lock, no round has
//! made it *doubtful*. Whatever changes a page or makes it unfit to show puts every worker that has it *behind*,
//! and a worker discards those pages before any acquire or barrier returns. Only bytes that will be kept are
//! merged: a release that this node has is saved as long as this node lives, and so is a publication.

mod arrears;
mod evict;
mod exclusive;
mod forget;
mod loans;
mod reader;
mod shelf;
mod show;

pub(super) use forget::ENTRIES_SHARE;
pub(super) use show::Fault;

use crate::context::Context;
use crate::message::{Extent, ToPageHome};
use crate::store::STAMPS_PER_PAGE;
use crate::{Epoch, LockId, WorkerId};
use arrears::Arrears;
use lockclock_memory::{Block, Changes, Clock, Page, PageSet, Parcel, Patch};
use rustc_hash::FxHashMap;
use shelf::Shelf;
use std::collections::{BTreeSet, VecDeque};

#[derive(Default)]
pub(super) struct Cache {
    shelves: FxHashMap<Block, Shelf>,
    arrears: Arrears,
    /// The blocks that have a charge, in the order that eviction visits them.
    charged: VecDeque<Block>,
    charge: usize,
    /// The blocks with lent pages that the next round will make doubtful.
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
        for (page, patch) in changes.iter() {
            self.merge_patch(page, patch, lock, writer, cx);
        }
    }

    /// The same for published bytes.
    pub fn merge_parcel(&mut self, parcel: &Parcel, writer: Option<WorkerId>, cx: &mut Context) {
        let mut later = parcel.pages().skip(1);
        parcel.for_each(|page, patch| {
            if let Some(frame) =
                later.next().and_then(|next| self.shelves.get(&next.block())?.frames.get(&next))
            {
                frame.bytes.prefetch();
            }
            self.merge_patch(page, patch, None, writer, cx);
        });
    }

    fn merge_patch(
        &mut self,
        page: Page,
        patch: &Patch,
        lock: Option<LockId>,
        writer: Option<WorkerId>,
        cx: &mut Context,
    ) {
        let shelf = self.shelves.entry(page.block()).or_default();
        let frame = shelf.frames.entry(page).or_default();
        if let Some(lock) = lock {
            match frame.locks.binary_search_by_key(&lock, |&(merged, _)| merged) {
                Ok(index) => frame.locks[index].1 = patch.clock().max(frame.locks[index].1),
                Err(index) => frame.locks.insert(index, (lock, patch.clock())),
            }
        } else if (shelf.valid & !shelf.loans.lent).contains(page) && frame.bytes.layers() > STAMPS_PER_PAGE {
            frame.bytes.collapse(cx.horizon);
        }
        cx.time = cx.time.max(patch.latest());
        let has_changed = frame.bytes.merge_at(patch, Clock::ZERO);
        if cx.job.cache.is_some() {
            frame.weigh();
        }
        if has_changed {
            shelf.outdate(page.block(), PageSet::of(page), writer, &mut self.arrears);
        }
        self.recharge(page.block(), cx);
    }

    /// Notes pages whose changes under a lock, after `since`, this node has not been sent.
    pub fn add_gaps(&mut self, lock: LockId, since: Clock, extent: &Extent) {
        for (block, pages) in extent.blocks().filter(|(_, pages)| !pages.is_empty()) {
            let shelf = self.shelves.entry(block).or_default();
            shelf.widen_gap(lock, pages, since, extent.through);
            shelf.outdate(block, pages, None, &mut self.arrears);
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
        let Some(shelf) = self.shelves.get_mut(&block) else { return };
        shelf.gaps.retain(|gap| {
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
        changes: &Parcel,
        lenders: &[(Page, LockId)],
        cx: &mut Context,
    ) {
        self.merge_parcel(changes, None, cx);
        cx.counters.pages_fetched += u64::from(given.0.count_ones());
        let shelf = self.shelves.entry(block).or_default();
        shelf.fetching &= !asked;
        shelf.valid |= given;
        shelf.loans.handle_fetched(given, lenders);
        for page in block.pages(given) {
            let Some(frame) = shelf.frames.get_mut(&page) else { continue };
            frame.version = version;
            if frame.bytes.layers() > STAMPS_PER_PAGE && !shelf.loans.lent.contains(page) {
                frame.bytes.collapse(cx.horizon);
            }
        }
    }

    /// A fetch has brought none of the pages asked for.
    pub fn handle_unfetched(&mut self, block: Block, asked: PageSet) {
        self.shelves.entry(block).or_default().fetching &= !asked;
    }

    /// This node has all that `lock` had saved when the last round began.
    pub fn vouch(&mut self, page: Page, lock: LockId) {
        let Some(shelf) = self.shelves.get_mut(&page.block()) else { return };
        let was_listed = shelf.loans.is_sure_of_any();
        shelf.loans.vouch(page, lock);
        self.vouched.extend((!was_listed && shelf.loans.is_sure_of_any()).then_some(page.block()));
    }

    /// A lender has answered what was asked of it after `round` began.
    pub fn handle_checked(&mut self, page: Page, lock: LockId, round: u64, cx: &Context) {
        self.shelves.entry(page.block()).or_default().loans.handle_checked(page, lock, round);
        if round == cx.counters.rounds {
            self.vouch(page, lock);
        }
    }

    pub fn doubt_loans(&mut self) {
        for block in self.vouched.drain(..) {
            let shelf = self.shelves.entry(block).or_default();
            let pages = shelf.loans.doubt();
            shelf.outdate(block, pages, None, &mut self.arrears);
        }
    }

    pub fn handle_notice(&mut self, block: Block, pages: PageSet, cx: &mut Context) {
        if let Some(shelf) = self.shelves.get_mut(&block) {
            shelf.valid &= !pages;
            shelf.outdate(block, pages, None, &mut self.arrears);
            let halos =
                shelf.readers.iter_mut().fold(PageSet::NONE, |all, reader| all | reader.draw_halo(pages));
            shelf.request(block, PageSet::NONE, halos, cx);
        }
    }

    /// Requests of the last epoch are void, and a new primary does not know who caches or uses its pages.
    pub fn enter(&mut self, previous: Epoch, cx: &mut Context) {
        let has_moved = |block| cx.view.has_new_primary(cx.view.shard_of_block(block), previous);
        let mut moved: BTreeSet<Block> =
            self.arrears.discarded_blocks().filter(|&block| has_moved(block)).collect();
        for (&block, shelf) in &mut self.shelves {
            shelf.fetching = PageSet::NONE;
            shelf.waiters.clear();
            shelf.loans.forget_checks();
            shelf.gaps.iter_mut().for_each(|gap| gap.reading = PageSet::NONE);
            if has_moved(block) {
                shelf.valid = PageSet::NONE;
                shelf.frames.values_mut().for_each(|frame| frame.version = Clock::ZERO);
                shelf.outdate(block, PageSet::ALL, None, &mut self.arrears);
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
        let frame = self.shelves.get(&page.block()).and_then(|shelf| shelf.frames.get(&page));
        frame.is_some_and(|frame| frame.locks.binary_search_by_key(&lock, |&(merged, _)| merged).is_ok())
    }

    pub fn bytes_mut(&mut self, page: Page) -> Option<&mut Patch> {
        Some(&mut self.shelves.get_mut(&page.block())?.frames.get_mut(&page)?.bytes)
    }

    /// A worker has published `pages`, of which other nodes had those that are `shared`.
    pub fn note_sharing(&mut self, worker: WorkerId, block: Block, pages: PageSet, shared: PageSet) {
        let shelf = self.shelves.entry(block).or_default();
        let neighbours = shelf.readers.iter().filter(|reader| reader.worker != worker);
        let shared = neighbours.fold(shared, |all, reader| all | reader.held | reader.behind);
        shelf.shared = (shelf.shared & !pages) | (shared & pages);
    }

    /// Whether a page is not on its way to becoming exclusive.
    pub fn is_shared(&self, page: Page) -> bool {
        self.shelves.get(&page.block()).is_some_and(|shelf| shelf.shared.contains(page))
    }

    pub fn is_valid(&self, page: Page) -> bool {
        self.shelves.get(&page.block()).is_some_and(|shelf| shelf.valid.contains(page))
    }

    /// Forgets those of these pages that would have to be fetched anyway, if their homes have all their bytes.
    pub fn drop_unwanted(&mut self, block: Block, pages: PageSet, cx: &Context) {
        let shelf = self.shelves.entry(block).or_default();
        if shelf.publishing == 0 {
            let unwanted = pages & !shelf.valid & !shelf.fetching;
            shelf.frames.retain(|&page, frame| !unwanted.contains(page) || !frame.locks.is_empty());
        }
        self.recharge(block, cx);
    }

    pub fn begin_publishing(&mut self, block: Block) {
        self.shelves.entry(block).or_default().publishing += 1;
    }

    pub fn end_publishing(&mut self, block: Block) {
        self.shelves.entry(block).or_default().publishing -= 1;
    }
}
