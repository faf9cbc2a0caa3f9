//! *Silent* stores: those of the value that was already there, as of zeroes ahead of a wave.
//!
//! Comparing cannot find them, so their pages would be compared at every barrier, and would each take its own
//! slow way to being exclusive once it did change. So when many pages of a block are closed unchanged, they are
//! *watched* for a few barriers: each opens only for a store to itself, and that fault counts as a publication.
//!
//! Why it is safe. No byte is sent. A page is reported only at a barrier before which the program did store to it,
//! holding no lock, so it takes as many barriers to claim it as if it had changed. Its readers are told nothing, and
//! keep it from being claimed for as long as they have it.

use super::Worker;
use super::frames::Closing;
use crate::types::call::Memory;
use crate::wire::request::Request;
use lockclock_memory::{Block, Page, PageDiff, PageSet};
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;

/// Reports on a block, after which its pages that are not yet exclusive are taken to be shared.
const REPORTS: u8 = 12;

#[derive(Default)]
struct Watch {
    pages: PageSet,
    reports: u8,
    /// All that were ever watched. None has a second chance.
    tried: PageSet,
}

#[derive(Default)]
pub(super) struct Silent {
    watches: FxHashMap<Block, Watch>,
    /// Watched pages that have faulted since the last barrier.
    stored: BTreeMap<Block, PageSet>,
}

impl Silent {
    fn watch(&mut self, block: Block, pages: PageSet, worth_watching: usize) {
        let fresh = pages & !self.watches.get(&block).map_or(PageSet::NONE, |watch| watch.tried);
        if fresh.len() >= worth_watching {
            let watch = self.watches.entry(block).or_default();
            *watch = Watch { pages: watch.pages | fresh, reports: 0, tried: watch.tried | fresh };
        }
    }

    fn watched(&self, block: Block) -> PageSet {
        self.watches.get(&block).map_or(PageSet::NONE, |watch| watch.pages)
    }

    /// The program, holding no lock, has faulted to store to this page.
    pub fn note_store(&mut self, page: Page) {
        if self.watched(page.block()).contains(page) {
            *self.stored.entry(page.block()).or_default() |= PageSet::of(page);
        }
    }

    /// A barrier that is met inside a section reports nothing.
    pub fn forget_stores(&mut self) {
        self.stored.clear();
    }

    fn count_report(&mut self, block: Block) {
        let watch = self.watches.get_mut(&block).expect("only watched pages are noted");
        watch.reports = watch.reports.saturating_add(1);
        if watch.reports >= REPORTS {
            watch.pages = PageSet::NONE;
        }
    }
}

impl Worker {
    /// Watches the pages that a barrier has closed unchanged. One that has changed needs no more watching.
    pub(super) fn note_compared(&mut self, compared: &[(Page, PageDiff)], which: Closing) {
        for pages in compared.chunk_by(|a, b| a.0.block() == b.0.block()) {
            let block = pages[0].0.block();
            let those = |unchanged| -> PageSet {
                pages.iter().filter(|(_, diff)| diff.is_empty() == unchanged).map(|&(page, _)| page).collect()
            };
            if let Some(watch) = self.silent.watches.get_mut(&block) {
                watch.pages &= !those(false);
            }
            if which == Closing::Idle {
                self.silent.watch(
                    block,
                    those(true) & !self.frames.opened(block),
                    self.limits.pages_worth_watching,
                );
            }
        }
    }

    /// The pages to open for a store to `page`. Outside a section, each watched one must fault by itself.
    pub(super) fn pages_to_open(&self, page: Page) -> PageSet {
        let watched =
            if self.writes.sections.is_empty() { self.silent.watched(page.block()) } else { PageSet::NONE };
        PageSet::of(page) | (self.frames.write_ahead(page) & !watched)
    }

    /// At a barrier: reports the watched pages that were stored to, and closes them for the next step.
    pub(super) fn report_silent_stores(&mut self, memory: &mut impl Memory) {
        for (block, stored) in std::mem::take(&mut self.silent.stored) {
            self.close_within(block..block.next(), Closing::All, memory);
            let pages = stored & self.silent.watched(block) & !self.frames.exclusive(block);
            self.silent.count_report(block);
            if !pages.is_empty() {
                self.requests.push_back(Request::Silent(block, pages));
            }
        }
    }
}
