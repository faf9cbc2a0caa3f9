//! A lock's releases in bulk: a [`Span`] on its way to be saved, and [`News`] on its way to an acquirer.

use lockclock_memory::{BLOCK_PAGES, Block, Changes, Clock, Page, PageSet};
use serde::{Deserialize, Serialize};

/// Consecutive releases of a lock, merged. They are saved together or not at all.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Span {
    /// The clock before the first.
    pub after: Clock,
    /// The clock of the last.
    pub through: Clock,
    /// Their bytes, each with the clock of its release.
    pub changes: Changes,
    /// One of them was made while its worker held another lock.
    pub nested: bool,
}

/// What changed under a lock between two clocks, with `since <= saved <= clock`.
///
/// Whatever may be unsaved is in `changes`, whole, so anyone who has the news can get it saved.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct News {
    /// The clock before the first release told of.
    pub since: Clock,
    /// Releases through this one are known to be saved.
    pub saved: Clock,
    /// The last release.
    pub clock: Clock,
    /// The latest value of each byte, with the clock at which it changed.
    pub changes: Changes,
    /// Pages with saved changes that are left out, to be read from the home when they are touched.
    pub lazy: Vec<Extent>,
    /// An unsaved release was made while its worker held another lock.
    pub nested: bool,
}

/// Consecutive pages, some of which changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    /// The first.
    pub first: Page,
    /// How many.
    pub count: u64,
    /// They last changed at this clock or before.
    pub through: Clock,
}

impl Extent {
    /// Unchanged pages that an extent may span, to stay short.
    const LONGEST_GAP: u64 = BLOCK_PAGES;

    /// One page.
    pub(crate) fn of(page: Page, through: Clock) -> Self {
        Self { first: page, count: 1, through }
    }

    fn end(&self) -> u64 {
        self.first.0 + self.count
    }

    /// Fewer and longer extents that cover the same pages.
    pub(crate) fn join(mut extents: Vec<Self>) -> Vec<Self> {
        extents.sort_unstable_by_key(|extent| extent.first);
        extents.dedup_by(|next, joined| {
            let near = next.first.0 <= joined.end() + Self::LONGEST_GAP;
            if near {
                joined.count = joined.end().max(next.end()) - joined.first.0;
                joined.through = joined.through.max(next.through);
            }
            near
        });
        extents
    }

    /// The pages, block by block.
    pub(crate) fn blocks(self) -> impl Iterator<Item = (Block, PageSet)> {
        (self.first.block().0..self.end().div_ceil(BLOCK_PAGES)).map(move |block| {
            let first = self.first.0.max(block * BLOCK_PAGES);
            (Block(block), PageSet::run(Page(first), (self.end() - first).min(BLOCK_PAGES) as u32))
        })
    }
}

impl News {
    /// The most saved bytes that are pushed to an acquirer, for a lock whose sections change `section`.
    /// It will probably want about as many as a section changes, and a fault for them costs a round trip.
    pub(crate) fn push_limit(section: usize) -> usize {
        1024 + 2 * section
    }

    /// The releases that may be unsaved.
    pub(crate) fn unsaved(&self) -> Span {
        Span {
            after: self.saved,
            through: self.clock,
            changes: self.changes.since(self.saved),
            nested: self.nested,
        }
    }

    /// Leaves out what a node that has everything through `clock` does not need.
    pub(crate) fn trim(&mut self, clock: Clock) {
        self.since = self.since.max(clock.min(self.saved));
        self.changes.forget_through(self.since);
        self.lazy.retain(|extent| extent.through > self.since);
    }

    /// Names the pages of the saved changes instead of carrying them, if they are more than `limit` bytes.
    pub(crate) fn lighten(&mut self, limit: usize) {
        if self.changes.len() - self.changes.len_since(self.saved) > limit {
            let pages =
                self.changes.iter().map(|(page, patch)| Extent::of(page, patch.clock().min(self.saved)));
            self.lazy = Extent::join(pages.chain(self.lazy.drain(..)).collect());
            self.changes.forget_through(self.saved);
        }
    }
}
