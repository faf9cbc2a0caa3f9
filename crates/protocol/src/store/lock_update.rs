//! A lock's releases in bulk: a [`ReleaseBatch`] on its way to be saved, and [`LockUpdate`] on its way to an acquirer.

use super::LastPages;
use lockclock_memory::{Block, Changes, Clock, Page, PageDiff, PageSet};
use serde::{Deserialize, Serialize};

/// Consecutive releases of a lock, merged. They are saved together or not at all.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReleaseBatch {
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
/// Whatever may be unsaved is in `changes`, whole, so anyone who has the lock update can get it saved.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LockUpdate {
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

/// A lock's bytes on some of the pages that a lazy grant only named.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LockBytes {
    /// The block.
    pub block: Block,
    /// The pages asked for.
    pub pages: PageSet,
    /// Their bytes.
    pub changes: Changes,
    /// The block's other pages that have changed.
    pub others: PageSet,
    /// What this answer covers: from the first clock, exclusive, through the second.
    pub covers: (Clock, Clock),
}

/// Where in one block a lock's bytes have changed, for a grant that does not bring them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    /// The block.
    pub block: Block,
    /// The pages.
    pub pages: PageSet,
    /// They last changed at this clock or before.
    pub through: Clock,
}

impl Extent {
    /// One page.
    pub(crate) fn of(page: Page, through: Clock) -> Self {
        Self { block: page.block(), pages: PageSet::of(page), through }
    }

    /// The same pages, in one extent for each block.
    pub(crate) fn join(mut extents: Vec<Self>) -> Vec<Self> {
        extents.sort_by_key(|extent| extent.block);
        extents.dedup_by(|next, joined| {
            if next.block == joined.block {
                planted::bug!(ExtentForgetsAPage => joined.pages = PageSet::NONE);
                (joined.pages, joined.through) =
                    (joined.pages | next.pages, joined.through.max(next.through));
            }
            next.block == joined.block
        });
        extents
    }
}

impl LockUpdate {
    /// Leaves out what a node that has everything through `clock` does not need.
    pub(crate) fn trim(&mut self, clock: Clock) {
        self.since = self.since.max(clock.min(self.saved));
        self.forget_through(self.since);
    }

    /// Leaves out the saved changes through a clock, which the receiver has or will find in their pages.
    pub(crate) fn forget_through(&mut self, clock: Clock) {
        let clock = clock.min(self.saved);
        self.changes.forget_through(clock);
        self.lazy.retain(|extent| extent.through > clock);
    }

    /// Names the pages of the saved changes instead of carrying them, if they are more than `limit` bytes. It keeps
    /// those of the `last` pages that recur.
    pub(crate) fn lighten(&mut self, limit: usize, last: &LastPages) {
        let saved = self.saved;
        if self.changes.len() - self.changes.len_since(saved) <= limit {
            return;
        }
        let saved_bytes = |diff: &PageDiff| diff.len() - diff.len_since(saved);
        let kept = last.kept(|page| self.changes.get(page).map_or(0, saved_bytes), limit);
        let mut named = std::mem::take(&mut self.lazy);
        for (page, mut diff) in std::mem::take(&mut self.changes) {
            if kept.binary_search(&page).is_err() && saved_bytes(&diff) > 0 {
                let extent = Some(Extent::of(page, diff.clock().min(saved)));
                planted::bug!(TokenLeavesLastPageUnnamed => let extent = extent.filter(|_| diff.clock() < self.clock));
                named.extend(extent);
                diff.forget_through(saved);
            }
            self.changes.absorb(page, diff);
        }
        self.lazy = Extent::join(named);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn scattered_pages_are_named_exactly_however_they_are_joined() {
        let of = |pages: &[u64]| Vec::from_iter(pages.iter().map(|&page| Extent::of(Page(page), Clock(1))));
        let first = Extent::join(of(&[190, 63, 127, 128, 900]));
        assert_eq!(first.len(), 4);
        let all = Extent::join([of(&[10, 127, 129, 250]), first].concat());
        let named = Vec::from_iter(all.iter().flat_map(|it| it.block.pages(it.pages)));
        assert_eq!(named, [10, 63, 127, 128, 129, 190, 250, 900].map(Page));
    }
}
