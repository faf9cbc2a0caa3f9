//! How many pages go with a fault.
//!
//! That needs no record of earlier faults. A worker that goes through an array in order, either way, already has the
//! pages that it has passed. So the length of the run that ends at the fault says how far it is likely to go on,
//! however many arrays it goes through at once.

use crate::Limits;
use lockclock_memory::{BLOCK_PAGES, Block, HUGE_PAGES, Page, PageSet};
use std::ops::Range;

/// How quickly a short run's window grows. Each of its faults waits for a round trip.
const GROWTH: u64 = 4;
/// Pages that are read ahead of a lone fault outside a section.
const LEAST_PAGES: u64 = 4;
/// A page that has expired is granted unasked only as one part in this many of a run. It then counts as being read.
const UNPROVEN_SHARE: u64 = 16;
/// The most pages ahead of a fault, beyond its window, for which memory is made ready.
const EXPECTED_PAGES: u64 = 8 * HUGE_PAGES;

/// The run of pages that leads up to a fault.
#[derive(Clone, Copy)]
pub(super) struct Stream {
    page: Page,
    length: u64,
    is_forward: bool,
    least: u64,
    most: u64,
}

impl Stream {
    /// `passed` gives the pages of each block that the worker has. A `sparing` stream starts with one page.
    pub fn at(page: Page, passed: impl Fn(Block) -> PageSet, sparing: bool, limits: &Limits) -> Self {
        let run = page.run_around(4 * limits.read_ahead_pages, passed);
        let (below, above) = (page.0 - run.start.0, run.end.0 - page.0 - 1);
        let is_forward = below > 0 || above == 0;
        let least = if sparing { 1 } else { LEAST_PAGES };
        Self {
            page,
            length: if is_forward { below } else { above },
            is_forward,
            least,
            most: limits.read_ahead_pages,
        }
    }

    /// Whether the fault begins a run.
    pub fn is_new(self) -> bool {
        self.length == 0
    }

    /// The same stream, for which just so many pages come, from the fault's own upwards.
    pub fn with_window(self, pages: u64) -> Self {
        Self { is_forward: true, least: pages, most: pages.min(self.most), ..self }
    }

    /// The longer the run, the smaller the share of it that is risked on its going on.
    fn window(self) -> u64 {
        let (short, long) = ((GROWTH * self.length).min(BLOCK_PAGES), (self.length / 2).min(2 * HUGE_PAGES));
        short.max(long).max(self.length / 4).max(self.least).min(self.most)
    }

    fn pages(self, count: u64) -> Range<Page> {
        if self.is_forward {
            self.page..Page(self.page.0 + count).min(Page::END)
        } else {
            Page(self.page.next().0.saturating_sub(count))..self.page.next()
        }
    }

    /// The pages to bring to the node, nearest first. A long stream takes whole blocks.
    pub fn to_fetch(self) -> Vec<(Block, PageSet)> {
        let is_long = self.window() > BLOCK_PAGES;
        let widen = |(block, pages)| {
            (block, if is_long && block != self.page.block() { PageSet::ALL } else { pages })
        };
        let mut blocks: Vec<_> = Block::covering(self.pages(self.window())).map(widen).collect();
        if !self.is_forward {
            blocks.reverse();
        }
        blocks
    }

    /// The pages to grant. A long stream faults again while half of what was fetched is still before it, and
    /// where a huge page begins, so that each is mapped whole.
    pub fn to_grant(self) -> Range<Page> {
        let offset = self.page.0 % HUGE_PAGES;
        let to_boundary = if self.is_forward { HUGE_PAGES - offset } else { offset + 1 };
        self.pages(if self.window() > 2 * BLOCK_PAGES {
            to_boundary.min(self.window() / 2)
        } else {
            self.window()
        })
    }

    /// The pages whose memory is worth making ready, if the stream is long.
    pub fn to_expect(self) -> Option<Range<Page>> {
        (self.length >= 2 * HUGE_PAGES).then(|| self.pages(self.length.min(self.window() + EXPECTED_PAGES)))
    }

    /// Those of a block's pages that may be granted though they have expired.
    pub fn to_trust(self, block: Block) -> PageSet {
        let mut blocks = Block::covering(self.pages(self.length / UNPROVEN_SHARE + 1));
        blocks.find(|&(other, _)| other == block).map_or(PageSet::NONE, |(_, pages)| pages)
    }
}
