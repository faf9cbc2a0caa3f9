//! Atomic accesses that a home [serves](crate::token) on its own copy of a page.
//!
//! Such a write sends no notices, or each would cost two more hops and take the word's neighbours from every node. Its page is *unnoticed*
//! instead, until the next ordinary write there or the next token in its block. All its cachers have their notices then, and none may claim it before.

use super::AtBlock;
use crate::context::{Context, Event};
use crate::replication::chain::Then;
use crate::types::atomic::Atomic;
use crate::wire::{Op, PageWrite, Served, Source};
use crate::{NodeId, WorkerId};
use lockclock_memory::{Changes, Clock, PAGE_SIZE, Page, PageDiff, PageSet, Stamp};
use std::sync::Arc;

impl AtBlock<'_> {
    pub fn cx(&mut self) -> &mut Context {
        self.cx
    }

    /// Only where the job ends with this node, and each write is confirmed as it is logged. No answer can then be lost. A tagged
    /// page may lack a write to the word.
    pub fn may_serve(&self, page: Page) -> bool {
        let is_tagged = self.home.directory.get(&self.block).is_some_and(|it| it.tags.pages().contains(page));
        planted::bug!(TaggedPageServed => let is_tagged = false);
        let cx = &self.cx;
        !is_tagged
            && !self.home.lacks_tags
            && cx.job.runs_ahead()
            && cx.log_writer.is_none()
            && cx.view.chain(self.shard).copies.len() == 1
    }

    fn is_changing(&self) -> bool {
        self.chains
            .unconfirmed(self.shard)
            .any(|op| matches!(op, Op::Write(write) if write.block == self.block))
    }

    /// Makes an access for a node's worker, unless it must wait for the page.
    pub fn serve_atomic(&mut self, node: NodeId, worker: WorkerId, atomic: &Atomic) -> Option<Served> {
        let (page, offset, length) = (atomic.address.page(), atomic.address.offset(), atomic.bytes.into());
        let (pages, is_changing) = (PageSet::of(page), self.is_changing());
        let (entry, stored, cx) = self.parts();
        if entry.away(stored).contains(page) {
            self.recall(pages, PageSet::NONE);
            return None;
        } else if is_changing {
            return None;
        }
        let mut bytes = stored.diffs().find(|it| it.0 == page).map(|it| it.1.clone()).unwrap_or_default();
        let mut found = [0; size_of::<u128>()];
        found[..length].copy_from_slice(&bytes.page()[offset..][..length]);
        let found = u128::from_le_bytes(found);
        cx.time = cx.time.max(bytes.latest()).max(cx.dead_bytes.dead_through(page).unwrap_or_default());
        cx.counters.atomics_served += 1;
        cx.emit(Event::Served(worker));
        if let Some(new) = atomic.operation.apply(found).filter(|&new| new != found) {
            bytes = PageDiff::written(offset, &new.to_le_bytes()[..length], cx.next_stamp());
            entry.unnoticed |= pages;
            let changes = Arc::new((&Changes::from_iter([(page, bytes.clone())])).into());
            let (source, low_watermark) = (Source::Publication(node), cx.low_watermark);
            self.log(Op::Write(PageWrite { block: self.block, changes, source, low_watermark }), Then::Serve);
        } else {
            keep_only(&mut bytes, offset, length);
        }
        let entry = self.entry();
        let is_known = !(entry.unnoticed & entry.copyset.cached_by(|other| other != node)).contains(page);
        let batches = &self.home.notice_batches;
        Some(Served { found, bytes, is_noticed: is_known && batches.have_ended(batches.last()) })
    }

    /// Sends the notices that served writes have left out, and tells whether all that have been sent for such writes are acknowledged.
    /// The caller keeps `notice_batch` while it waits, so that later notices for other blocks do not hold it up.
    pub fn notice_served_writes(&mut self, notice_batch: &mut Option<u64>) -> bool {
        planted::bug!(TokenOvertakesServedWrite => return true);
        if self.home.directory.get(&self.block).is_some_and(|entry| !entry.unnoticed.is_empty()) {
            if self.is_changing() {
                return false;
            }
            self.notice_served_among(PageSet::ALL);
            self.home.notice_batches.advance(self.shard, self.cx);
            *notice_batch = None;
        }
        self.home.notice_batches.have_ended(*notice_batch.get_or_insert(self.home.served_batch))
    }

    pub(super) fn notice_served_among(&mut self, pages: PageSet) {
        let unnoticed = self.entry().unnoticed & pages;
        if !unnoticed.is_empty() {
            self.entry().unnoticed &= !unnoticed;
            self.begin_notice_batch(unnoticed, None);
            self.home.served_batch = self.home.notice_batches.last();
        }
    }
}

fn keep_only(bytes: &mut PageDiff, offset: usize, length: usize) {
    let (all, last) = ([0; PAGE_SIZE], Stamp(u64::MAX));
    for others in [0..offset, offset + length..PAGE_SIZE].into_iter().filter(|it| !it.is_empty()) {
        bytes.drop_covered(&PageDiff::written(others.start, &all[others], last));
    }
    bytes.set_clock(Clock::ZERO);
}
