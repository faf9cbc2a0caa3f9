//! Stores to pages that other nodes are writing at the same time.
//!
//! Each claim or publication of theirs makes this node's copy stale, often just before a worker comes to it. So a worker that stores
//! among others is let read all that has been fetched ahead for it, and may later store there without waiting for a newer copy.
//!
//! Why it is safe. A worker may keep a page that has become stale until it next synchronises, and may go on storing to it. Here it only
//! begins to store later. The page is compared with the bytes that the worker could read, so the image must still have just those.

use super::PageUser;
use super::block::CachedBlock;
use super::predictor::Forecast;
use super::state::State::{Absent, Fetching, Owned};
use crate::WorkerId;
use crate::context::Context;
use crate::types::call::Access;
use crate::wire::request::Done;
use lockclock_memory::{Block, Page, PageMap, PageSet};

impl CachedBlock {
    /// The stale pages that a worker may still read, and could begin to store to.
    pub(super) fn kept_by(&self, worker: WorkerId) -> PageSet {
        let granted = self.find_reader(worker).map_or(PageSet::NONE, |reader| reader.granted);
        planted::bug!(RevokedPageWritten => let granted = self.resident);
        let stale = granted & (self.states[Absent] | self.states[Fetching]);
        if stale.is_empty() {
            return stale;
        }
        let framed: PageSet = self.frames.keys().copied().collect();
        stale & !self.locked() & (self.imaged | !framed)
    }
}

impl PageUser {
    /// Lets a worker store to a page that it has kept, and to those that it has kept of the ones that will follow. False if it has not.
    pub(super) fn open_kept(
        &mut self,
        worker: WorkerId,
        page: Page,
        forecast: &Forecast,
        done: &mut Done,
        cx: &mut Context,
    ) -> bool {
        if !self.block(page.block()).kept_by(worker).contains(page) {
            return false;
        }
        for (block, window) in forecast.grant.iter().cloned().flat_map(Block::covering) {
            let Some(cached) = self.blocks.get_mut(&block) else { continue };
            let pages = window & cached.kept_by(worker);
            // These were borrowed. The others are blank, or have their frames.
            let plain = pages & cached.resident & !cached.imaged;
            planted::bug!(KeptLoanCleared => let plain = PageSet::NONE);
            cached.twins.make(block, plain, &mut self.buffer, &mut *cx.image);
            if forecast.is_narrow {
                cached.claims.invited &= !pages;
            }
            self.grant(worker, (block, pages, Access::Write), done, cx);
        }
        true
    }

    /// Lets a worker that has faulted for a store to `page` read what has come ahead of that, if other nodes write there too.
    pub(super) fn let_keep(
        &mut self,
        worker: WorkerId,
        page: Page,
        forecast: &Forecast,
        done: &mut Done,
        cx: &mut Context,
    ) {
        let cached = self.block(page.block());
        if !forecast.is_narrow && (cached.whole() | cached.states[Owned]).contains(page) {
            return;
        }
        let mut ahead = PageMap::default();
        ahead.add(forecast.fetch.iter().chain(&forecast.probe).cloned().flat_map(Block::covering));
        let mut kept = PageMap::default();
        for (block, window) in ahead.blocks() {
            let Some(cached) = self.blocks.get(&block) else { continue };
            let had = cached.find_reader(worker).map_or(PageSet::NONE, |reader| reader.granted);
            let pages =
                window & cached.ready() & !cached.states[Owned] & !had & !cached.subscription.expired();
            let blank = self.grant_blank(worker, (block, pages), done, cx);
            self.grant(worker, (block, pages & !blank, Access::Read), done, cx);
            kept.add([(block, pages)]);
        }
        self.doubt(worker, &kept);
    }
}
