//! Scratch memory: the only pages that a node may own in a job that outlives its workers.
//!
//! An owned page has no second copy, so it dies with its node. A worker accepts that for some of its memory by marking
//! it as scratch. Its node then comes to own those pages just as it would in any other job.
//!
//! Why it is safe. A saved write must outlive its node, and so must the page around it. So a release first *pins* each
//! scratch page that its section could have stored to: the home recalls the page, and logs that nobody may own it again.
//! Every node knows which pages to pin, since a mark is answered only after a round, and nothing is claimed before that.

use super::PageUser;
use super::in_flight::Sent;
use crate::context::Context;
use crate::types::blocks_within;
use crate::wire::Pin;
use lockclock_memory::{Block, Changes, Page, PageSet};
use rangemap::RangeSet;
use std::ops::Range;

#[derive(Default)]
pub(crate) struct Scratch {
    /// What any worker of the job has marked.
    anywhere: RangeSet<Page>,
    /// What this node's workers have marked, and been answered for.
    here: RangeSet<Page>,
}

impl Scratch {
    /// The registry has told of a mark.
    pub fn handle_fact(&mut self, pages: Range<Page>) {
        if !pages.is_empty() {
            self.anywhere.insert(pages);
        }
    }

    /// Every node has heard of a mark that was made here.
    pub fn handle_answer(&mut self, pages: Range<Page>) {
        self.here.insert(pages);
    }

    /// The pages of a block that this node may own.
    pub(super) fn ownable(&self, block: Block, cx: &Context) -> PageSet {
        planted::bug!(UnmarkedPageOwned => return PageSet::ALL);
        if !cx.job.outlives_workers() {
            return PageSet::ALL;
        }
        let marked = self.here.overlapping(block.start()..block.next().start());
        marked.fold(PageSet::NONE, |all, range| all | block.part_of(range))
    }
}

impl PageUser {
    /// These pages are no longer scratch, so those that are owned here go home. Releases still pin them, as they may be on their way.
    pub fn unmark(&mut self, pages: Range<Page>, cx: &mut Context) {
        if !pages.is_empty() {
            self.scratch.here.remove(pages.clone());
            for (block, pages) in blocks_within(&self.blocks, &[pages]) {
                self.surrender(block, pages, PageSet::ALL, cx);
                self.recharge(block, cx);
            }
        }
    }

    /// Whether a saved write to this page could yet be lost with some node.
    pub fn needs_pin(&self, page: Page) -> bool {
        planted::bug!(SavedPageNotPinned => return false);
        self.scratch.anywhere.contains(&page)
            && !self.blocks.get(&page.block()).is_some_and(|cached| cached.pinned.contains(page))
    }

    /// Asks the homes to pin those of a release's `opened` pages that need it.
    pub(super) fn pin(&mut self, opened: &[Page], changes: &Changes, cx: &mut Context) {
        for near in opened.chunk_by(|one, other| one.block() == other.block()) {
            let unpinned = || near.iter().copied().filter(|&page| self.needs_pin(page));
            let changed: PageSet = unpinned().filter(|&page| changes.get(page).is_some()).collect();
            let unchanged = unpinned().collect::<PageSet>() & !changed;
            if !(changed | unchanged).is_empty() {
                self.send(near[0].block(), Sent::Pin(Pin { changed, unchanged }), cx);
            }
        }
    }
}
