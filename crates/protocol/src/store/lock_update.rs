//! A lock's releases in bulk: a [`ReleaseBatch`] on its way to be saved, and [`LockUpdate`] on its way to an acquirer.

use super::extent::Extent;
use lockclock_memory::{Changes, Clock, Page};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// The most pages that a section may write for them to count as its lock's front.
const FRONT_PAGES: usize = 4;
/// Extents that a busy token keeps apart, so that each can be dropped once the line has caught up with it.
const SEPARATE_EXTENTS: usize = 32;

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

impl LockUpdate {
    /// The releases that may be unsaved.
    pub(crate) fn unsaved(&self) -> ReleaseBatch {
        ReleaseBatch {
            after: self.saved,
            through: self.clock,
            changes: self.changes.since(self.saved),
            nested: self.nested,
        }
    }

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

    /// The pages that the last release changed, if they are few and their bytes are here.
    pub(crate) fn latest_pages(&self) -> SmallVec<[Page; FRONT_PAGES]> {
        let latest = self.changes.iter().filter(|(_, diff)| diff.clock() == self.clock);
        let pages: SmallVec<_> = latest.map(|(page, _)| page).take(FRONT_PAGES + 1).collect();
        if pages.len() > FRONT_PAGES { SmallVec::new() } else { pages }
    }

    /// A clock at or before which a page last changed. Zero if this tells of no change to it.
    pub(crate) fn last_change(&self, page: Page) -> Clock {
        let named = self.lazy.iter().filter(|extent| extent.names(page)).map(|extent| extent.through);
        named.chain(self.changes.get(page).map(|diff| diff.clock())).max().unwrap_or_default()
    }

    /// As [`Self::lighten`], for a token that is in demand. The pages that the last release changed keep their bytes,
    /// since the next section will probably want them.
    pub(crate) fn lighten_behind_the_front(&mut self, limit: usize) {
        if self.changes.len() - self.changes.len_since(self.saved) <= limit {
            return;
        }
        let front: Changes = self
            .latest_pages()
            .into_iter()
            .filter_map(|page| Some((page, self.changes.remove(page)?)))
            .collect();
        let earlier = std::mem::take(&mut self.lazy);
        self.lighten(limit);
        self.lazy.extend(earlier);
        if self.lazy.len() > SEPARATE_EXTENTS {
            self.lazy = Extent::join(std::mem::take(&mut self.lazy));
        }
        self.changes.extend(front);
    }

    /// Names the pages of the saved changes instead of carrying them, if they are more than `limit` bytes.
    pub(crate) fn lighten(&mut self, limit: usize) {
        if self.changes.len() - self.changes.len_since(self.saved) > limit {
            let pages =
                self.changes.iter().map(|(page, diff)| Extent::of(page, diff.clock().min(self.saved)));
            self.lazy = Extent::join(pages.chain(self.lazy.drain(..)).collect());
            self.changes.forget_through(self.saved);
        }
    }
}
