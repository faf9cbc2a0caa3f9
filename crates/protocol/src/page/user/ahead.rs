//! Fetching what sections will need, before they ask for it.

use super::PageUser;
use super::state::State::{Absent, Shared};
use crate::context::Context;
use lockclock_memory::{Block, Page, PageMap, PageSet};
use std::ops::Range;

/// A node that has borrowed so many of a block's pages takes it for a table, of which sections will look up all.
const PROVING_LOANS: usize = 2;

impl PageUser {
    /// Whether there is room for pages that may not be used. With `--cache`, they would displace some that are. They are too few to
    /// matter to a machine that only wants room for checkpoints.
    fn may_guess(&self, cx: &Context) -> bool {
        cx.job.cache.is_none() && !self.needs_memory()
    }

    /// Asks for all that these pages lack.
    pub fn bring_up_to_date(&mut self, pages: impl Iterator<Item = (Block, PageSet)>, cx: &mut Context) {
        if !self.may_guess(cx) {
            return;
        }
        for (block, pages) in pages.filter(|(_, pages)| !pages.is_empty()) {
            self.request(block, PageSet::NONE, pages, true, cx);
            self.read_gaps(block, pages, PageSet::NONE, cx);
        }
    }

    /// Puts those of these pages that are valid into the image. A worker is then granted all of a block's at its first fault there,
    /// where each would otherwise cost its holder a request.
    pub fn make_ready(&mut self, pages: &PageMap, cx: &mut Context) {
        planted::bug!(FetchedPagesStayOutOfImage => return);
        if !self.may_guess(cx) {
            return;
        }
        for (block, pages) in pages.blocks() {
            let cached = self.block(block);
            let pages = pages & cached.whole() & !cached.imaged;
            if !pages.is_empty() {
                self.fill_image(block, pages, cx);
                self.recharge(block, cx);
            }
        }
    }

    /// Asks for pages that sections are about to write. Their owners give them up.
    pub fn bring_to_write(&mut self, pages: Range<Page>, cx: &mut Context) {
        if self.may_guess(cx) {
            Block::covering(pages)
                .for_each(|(block, pages)| self.request(block, pages, PageSet::NONE, false, cx));
        }
    }

    /// A section waits for a page that it has never had. If that is part of a table, the rest of its block comes too.
    pub fn bring_table(&mut self, page: Page, cx: &mut Context) {
        let cached = self.block(page.block());
        if cached.states[Shared].len() >= PROVING_LOANS && cached.locked().is_empty() {
            let new = cached.states[Absent] & !cached.states.met();
            self.bring_up_to_date([(page.block(), new)].into_iter(), cx);
        }
    }
}
