//! A lock's saved state: the latest value of each byte bound to it. There is no history to trim.

use super::LastPages;
use super::lock_update::{Extent, LockBytes, LockUpdate, ReleaseBatch};
use crate::Limits;
use lockclock_memory::{Address, Block, Changes, Clock, Page, PageDiff, PageSet};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::ops::Range;

/// One lock's bytes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, getset::CopyGetters, getset::Getters)]
pub struct LockState {
    #[getset(get_copy = "pub(crate)")]
    clock: Clock,
    /// Bytes through this clock are in their pages, and forgotten here.
    #[getset(get_copy = "pub(crate)")]
    written_back: Clock,
    /// The last release that was made while another lock was held.
    nested: Clock,
    /// Bytes in the last release.
    section: usize,
    #[getset(get = "pub(crate)")]
    changes: Changes,
    /// Pages by their last change, so that a grant costs only what has changed. Empty while there is
    /// only one page, as for most locks, which then have no tree to miss the cache on.
    #[serde(skip)]
    recent: BTreeSet<(Clock, Page)>,
    #[serde(skip)]
    #[getset(get = "pub(crate)")]
    last_pages: LastPages,
}

impl LockState {
    /// Whether it has bytes that are bound to another lock too, and not yet in their pages.
    pub(crate) fn has_nested_bytes(&self) -> bool {
        self.nested > self.written_back
    }

    pub(super) fn note_nested(&mut self) {
        self.nested = self.clock;
    }

    /// Whether no byte is newer than the lock's clock, and its last section could have been held in memory.
    pub(crate) fn is_consistent(&self) -> bool {
        self.section <= usize::MAX / 8 && self.changes.iter().all(|(_, diff)| diff.clock() <= self.clock)
    }

    pub(super) fn save(&mut self, release_batch: &ReleaseBatch) {
        self.merge(&release_batch.changes);
        self.last_pages.note(&release_batch.changes, release_batch.through);
        self.clock = self.clock.max(release_batch.through);
        self.section = release_batch.changes.len();
        if release_batch.nested {
            self.nested = self.nested.max(release_batch.through);
        }
    }

    /// Takes in an earlier state of the same lock, as when a new copy is filled.
    pub(super) fn absorb(&mut self, other: &Self) {
        self.merge(&other.changes);
        self.clock = self.clock.max(other.clock);
        self.nested = self.nested.max(other.nested);
        self.section = self.section.max(other.section);
        self.forget(other.written_back);
    }

    fn merge(&mut self, changes: &Changes) {
        for (page, diff) in changes.iter() {
            let old = self.changes.get(page).map(PageDiff::clock);
            self.changes.add(page, diff);
            if !self.recent.is_empty() {
                if let Some(old) = old {
                    self.recent.remove(&(old, page));
                }
                self.recent.extend(self.changes.get(page).map(|new| (new.clock(), page)));
            } else if self.changes.page_count() > 1 {
                self.recent.extend(self.changes.iter().map(|(page, diff)| (diff.clock(), page)));
            }
        }
    }

    /// The pages that changed after `since`, in order of their last change.
    fn changed_after(&self, since: Clock) -> impl Iterator<Item = (Clock, Page)> {
        let only =
            self.changes.iter().take(self.recent.is_empty().into()).map(|(page, it)| (it.clock(), page));
        only.filter(move |&(clock, _)| clock > since)
            .chain(self.recent.range((since.next(), Page(0))..).copied())
    }

    /// Drops its bytes in these ranges, which would otherwise be written back into their next life.
    pub(super) fn discard(&mut self, ranges: &[Range<Address>]) {
        let is_gone = |page: &Page| ranges.iter().any(|range| range.contains(&page.start()));
        Vec::from_iter(self.changes.pages().filter(is_gone))
            .into_iter()
            .for_each(|page| _ = self.changes.remove(page));
        self.recent.retain(|(_, page)| !is_gone(page) && self.changes.page_count() > 1);
    }

    pub(super) fn forget(&mut self, through: Clock) {
        self.written_back = self.written_back.max(through);
        self.changes.forget_through(self.written_back);
        self.recent.retain(|&(clock, _)| clock > self.written_back && self.changes.page_count() > 1);
    }

    /// Whether none of its bytes is as old as this clock, so that the changes since then are all that there are.
    pub(crate) fn is_all_after(&self, clock: Clock) -> bool {
        self.recent.first().is_none_or(|&(first, _)| first > clock)
            && self.changes.len_since(clock) == self.changes.len()
    }

    /// The saved bytes that a grant usually brings, at most.
    pub(crate) fn push_limit(&self, limits: &Limits) -> usize {
        limits.push_limit(self.section)
    }

    /// What changed after `since`: the bytes if they fit into `room`, else those of the pages that recur, and where the others are.
    pub(crate) fn lock_update(&self, since: Clock, room: usize) -> LockUpdate {
        let mut lock_update =
            LockUpdate { since, saved: self.clock, clock: self.clock, ..LockUpdate::default() };
        let changed = || self.changed_after(since);
        let diff = |page| self.changes.get(page).expect("recent pages have bytes");
        if changed().try_fold(room, |room, (_, page)| room.checked_sub(diff(page).len_since(since))).is_some()
        {
            lock_update.changes = changed().map(|(_, page)| (page, diff(page).since(since))).collect();
        } else {
            let bytes = |page| self.changes.get(page).map_or(0, |diff| diff.len_since(since));
            let (kept, mut named) = (self.last_pages.kept(bytes, room), Vec::new());
            for (clock, page) in changed() {
                if kept.binary_search(&page).is_ok() {
                    lock_update.changes.absorb(page, diff(page).since(since));
                } else {
                    planted::bug!(GrantLeavesLastPageUnnamed if clock == self.clock => continue);
                    named.push(Extent::of(page, clock));
                }
            }
            lock_update.lazy = Extent::join(named);
        }
        lock_update
    }

    /// What changed after `since` on some of a block's pages, and which of its other pages changed.
    pub(crate) fn read(&self, block: Block, pages: PageSet, since: Clock) -> LockBytes {
        let changed = |page| self.changes.get(page).filter(|diff| diff.clock() > since);
        let changes =
            block.pages(pages).filter_map(|page| Some((page, changed(page)?.since(since)))).collect();
        let others = block.pages(!pages).filter(|&page| changed(page).is_some()).collect();
        LockBytes { block, pages, changes, others, covers: (since, self.clock) }
    }
}
