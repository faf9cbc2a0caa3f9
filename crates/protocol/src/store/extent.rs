//! Where a lock's bytes have changed, for a grant that does not bring them.
//!
//! It may name pages that have not changed, which costs whoever touches one a needless question to the lock's home.

use lockclock_memory::{BLOCK_PAGES, Block, Clock, Page, PageSet};
use serde::{Deserialize, Serialize};

/// Unchanged pages that an extent may span, to stay short.
const LONGEST_GAP: u64 = BLOCK_PAGES;
/// The most pages that an extent tells apart. Their bits cost about as much as a question and its answer.
const LONGEST_SIEVE: u64 = 24 * BLOCK_PAGES;
/// The most pages in an extent. It bounds the work that a few bytes of a message can cause.
const LONGEST_EXTENT: u64 = 256 * BLOCK_PAGES;

/// Consecutive pages, some of which changed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    /// The first.
    pub first: Page,
    /// How many.
    pub count: u64,
    /// They last changed at this clock or before.
    pub through: Clock,
    /// Which of them did, block by block. Empty if any may have.
    pub sieve: Vec<PageSet>,
}

impl Extent {
    /// One page.
    pub(crate) fn of(page: Page, through: Clock) -> Self {
        Self { first: page, count: 1, through, sieve: Vec::new() }
    }

    /// Whether it is no longer than [`Self::join`] makes them.
    pub(crate) fn is_bounded(&self) -> bool {
        (1..=LONGEST_EXTENT).contains(&self.count)
    }

    fn end(&self) -> u64 {
        self.first.0 + self.count
    }

    /// Fewer and longer extents that cover the same pages.
    pub(crate) fn join(mut extents: Vec<Self>) -> Vec<Self> {
        extents.sort_unstable_by_key(|extent| extent.first);
        extents.dedup_by(|next, joined| {
            let near =
                next.first.0 <= joined.end() + LONGEST_GAP && next.end() - joined.first.0 <= LONGEST_EXTENT;
            if near {
                joined.absorb(next);
            }
            near
        });
        extents.iter_mut().filter(|extent| extent.is_dense()).for_each(|extent| extent.sieve.clear());
        extents
    }

    /// Grows to cover one that starts no earlier.
    fn absorb(&mut self, next: &Self) {
        let end = self.end().max(next.end());
        if end - self.first.0 > LONGEST_SIEVE {
            self.sieve.clear();
        } else {
            if self.sieve.is_empty() {
                self.sieve = self.blocks().map(|(_, pages)| pages).collect();
            }
            let first = self.first.block().0;
            self.sieve.resize((end.div_ceil(BLOCK_PAGES) - first) as usize, PageSet::NONE);
            next.blocks().for_each(|(block, pages)| self.sieve[(block.0 - first) as usize] |= pages);
            planted::bug!(SieveForgetsAPage
                => next.blocks().for_each(|(block, pages)| self.sieve[(block.0 - first) as usize] = pages));
        }
        (self.count, self.through) = (end - self.first.0, self.through.max(next.through));
    }

    /// Whether so many of its pages have changed that naming them would spare few questions.
    fn is_dense(&self) -> bool {
        self.sieve.iter().map(|pages| pages.len() as u64).sum::<u64>() > self.count * 3 / 4
    }

    /// The pages that may have changed, for each of its blocks.
    pub(crate) fn blocks(&self) -> impl Iterator<Item = (Block, PageSet)> {
        let blocks = self.first.block().0..self.end().div_ceil(BLOCK_PAGES);
        blocks.zip(self.sieve.iter().copied().chain(std::iter::repeat(PageSet::ALL))).map(|(block, sieve)| {
            let first = self.first.0.max(block * BLOCK_PAGES);
            (Block(block), sieve & PageSet::run(Page(first), (self.end() - first).min(BLOCK_PAGES) as u32))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    fn joined(old: Vec<Extent>, pages: &[u64]) -> Vec<Extent> {
        Extent::join(pages.iter().map(|&page| Extent::of(Page(page), Clock(1))).chain(old).collect())
    }

    fn named(extents: &[Extent]) -> Vec<u64> {
        let blocks = extents.iter().flat_map(Extent::blocks);
        blocks.flat_map(|(block, pages)| block.pages(pages)).map(|page| page.0).collect()
    }

    #[test]
    fn scattered_pages_are_named_exactly_however_they_are_joined() {
        let first = joined(Vec::new(), &[190, 63, 127, 128, 900]);
        assert_eq!(first.len(), 2);
        assert_eq!(named(&joined(first, &[10, 127, 129, 250])), [10, 63, 127, 128, 129, 190, 250, 900]);
    }

    #[test]
    fn a_dense_extent_names_all_its_pages_and_still_does_when_it_grows() {
        let dense = joined(Vec::new(), &[60, 61, 62, 64, 65]);
        assert!(dense[0].sieve.is_empty());
        assert_eq!(named(&joined(dense, &[20, 100])), [20, 60, 61, 62, 63, 64, 65, 100]);
    }

    #[test]
    fn a_very_long_run_is_cut_into_bounded_extents() {
        let pages = Vec::from_iter(0..3 * LONGEST_EXTENT);
        let extents = joined(joined(Vec::new(), &pages), &pages);
        assert!(extents.len() <= 6 && extents.iter().all(Extent::is_bounded));
        assert_eq!(BTreeSet::from_iter(named(&extents)), BTreeSet::from_iter(pages));
    }

    #[test]
    fn a_long_extent_names_all_its_pages() {
        let long = joined(Vec::new(), &Vec::from_iter((0..=2 * LONGEST_SIEVE).step_by(32)));
        assert_eq!(named(&long), Vec::from_iter(0..=2 * LONGEST_SIEVE));
    }
}
