//! The pages' part in a discard: forgetting pages whose bytes nobody will read again, and giving their memory back.
//!
//! Why it is safe. No worker stores to such a page before its node has granted it anew. So its grants can end at once, with
//! no last comparison, and a page that has neither a frame nor memory is all zeroes.

use super::PageUser;
use super::in_flight::Sent;
use super::state::State::Fetching;
use crate::context::Context;
use crate::types::blocks_within;
use lockclock_memory::{Block, Image, Page, PageMap, PageSet};
use std::ops::Range;

impl PageUser {
    /// Clears those of these ranges of which no other node has ever had a page, and gives the others.
    pub fn clear_private(&mut self, ranges: &[Range<Page>], cx: &mut Context) -> Vec<Range<Page>> {
        let is_private = |(block, pages): (Block, PageSet)| {
            planted::bug!(LentPageClearedAlone => return (pages & !self.owned(block)).is_empty());
            self.blocks.get(&block).is_some_and(|cached| (pages & !cached.ownership.private).is_empty())
        };
        let (private, others): (Vec<_>, _) =
            ranges.iter().cloned().partition(|range| Block::covering(range.clone()).all(is_private));
        for (block, pages) in blocks_within(&self.blocks, &private) {
            self.take_from_workers(block, pages, cx);
            self.discarded.add([(block, pages)]);
        }
        private.into_iter().for_each(|range| cx.image.free(range));
        others
    }

    /// Forgets all that this node has of these pages, and what it has asked for. Gives those that its workers had written, or
    /// read as blank.
    pub fn let_go(&mut self, pages: &[Range<Page>], cx: &mut Context) -> PageMap {
        let mut used = PageMap::default();
        pages.iter().for_each(|range| cx.image.free(range.clone()));
        for (block, pages) in blocks_within(&self.blocks, pages) {
            let readers = self.blocks[&block].readers.iter().filter(|_| cx.job.cache.is_none());
            used.add(readers.map(|it| (block, pages & (it.writable | it.long_writable | it.blank))));
            self.take_from_workers(block, pages, cx);
            self.invalidate(block, pages);
            self.unpublished.remove(block, pages);
            let cached = self.block(block);
            (cached.resident, cached.probed) = (cached.resident & !pages, cached.probed & !pages);
            cached.drop_frames(pages);
            cached.twins.remove(pages);
            cached.rivals.forget(pages);
            cached.claims.disturb(pages);
            cached.subscription.forget(pages);
            cached.gaps.iter_mut().for_each(|gap| gap.pages &= !pages);
            cached.gaps.retain(|gap| !(gap.pages | gap.reading).is_empty());
            let fetching = pages & cached.states[Fetching];
            planted::bug!(DeadLoanKept => let fetching = PageSet::NONE);
            cached.loans.spoil(fetching);
            self.disown(block, pages, cx);
            self.recharge(block, cx);
        }
        used
    }

    /// Has this node's own home clear pages, as soon as their owners have given them up.
    pub fn clear_at_home(&mut self, pages: &PageMap, cx: &mut Context) {
        self.discarded.add(pages.blocks());
        pages.blocks().for_each(|(block, pages)| _ = self.send(block, Sent::Clear(pages), cx));
    }

    /// The pages that may have become zeroes with no store, since the last call.
    pub fn take_discarded(&mut self) -> PageMap {
        std::mem::take(&mut self.discarded)
    }

    fn take_from_workers(&mut self, block: Block, pages: PageSet, cx: &mut Context) {
        let cached = self.blocks.entry(block).or_default();
        self.accounts.cancel_grants(block, cached, pages);
        cx.counters.pages_discarded += (pages & cached.resident).len() as u64;
        cached.ownership.habitual &= !pages;
    }
}
